"""`archive snapshot` never ends if three projections take turns at failing to write under store/.

Expected (docs/snapshots.md): it fails after a minute of trouble, and works once the cause is gone.
With CONTROL=1 store/ can be written.
"""

import os
import subprocess

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster(projections=3) as c:
        archive, snapshot = c.scratch / "archive", ("archive", "snapshot", "--config", c.config)
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        if os.environ.get("CONTROL") != "1":
            # It lists as empty, and takes no file.
            (archive / "store").symlink_to(c.scratch / "unmounted")
            try:
                done = daybook(*snapshot, timeout=150)
            except subprocess.TimeoutExpired:
                return ["it is still waiting after 150 s"]
            if done.returncode != 1 or "lacks a new snapshot" not in done.stdout + done.stderr:
                return [f"exit {done.returncode}: {done.stdout} {done.stderr}"]
            (archive / "store").unlink()
        done = daybook(*snapshot)
        return [f"with no fault: {done.stderr}"] if done.returncode else []


run(check)
