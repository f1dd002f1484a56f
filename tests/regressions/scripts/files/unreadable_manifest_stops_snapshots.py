"""No snapshot is ever taken again once the newest manifest gives an error, as a bad sector or cold storage does.

A socket's file stands in for that: it is listed, and cannot be opened.
Expected (docs/snapshots.md): a snapshot can always be made again. With CONTROL=1 the manifest can be read.
"""

import json
import os
import stat
import subprocess
from contextlib import suppress

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster(projections=2) as c:
        archive, config = c.scratch / "archive", ("--config", c.config)
        daybook("archive", "set", *config, archive).check_returncode()
        daybook("archive", "snapshot", *config).check_returncode()
        first = json.loads(daybook("archive", "status", "--json", *config).stdout)
        if os.environ.get("CONTROL") != "1":
            (manifest,) = archive.glob("snapshots/*")
            manifest.unlink()
            os.mknod(manifest, stat.S_IFSOCK)
        with suppress(subprocess.TimeoutExpired):
            daybook("archive", "snapshot", *config)
        status = json.loads(daybook("archive", "status", "--json", *config).stdout)
        if status["snapshot_position"] <= first["snapshot_position"]:
            return [f"no new snapshot came: {status['advice']}"]
        done = daybook("restore", "--from", archive, "--keys", c.dir, "--dir", c.scratch / "new")
        is_used = f"snapshot of position {status['snapshot_position']}\n" in done.stdout
        return [] if is_used else [f"the restore did not use it: {done.stderr}"]


run(check)
