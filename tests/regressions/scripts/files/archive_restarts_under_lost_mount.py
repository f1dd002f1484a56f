"""A mount that is lost while a part is being made leaves a new archive on the local disk, which passes for the real one.

Steps: start archiving a history of several parts, and after the first put an empty folder in the archive's place, as an unmount does.
Expected: the folder stays empty, and `archive status` says so until the mount is back. Got: one part was written, and the rest were "mended".
CONTROL=1 waits until the history has been copied.
"""

import json
import os
import time
from typing import Any

from rig import Cluster, daybook, run, wait_for


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        mount, away = c.scratch / "mount", c.scratch / "away"

        def status() -> Any:
            return json.loads(daybook("archive", "status", "--config", c.config, "--json").stdout)

        def is_level() -> bool:
            now = status()
            return bool(now["archived_position"] == now["commit_position"] and not now["advice"])

        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
        for key in range(130):
            db.execute("INSERT INTO t VALUES (%s, %b)", (key, os.urandom(1 << 20)))
        daybook("archive", "set", "--config", c.config, mount).check_returncode()
        if os.environ.get("CONTROL") == "1":
            wait_for("the history", is_level)
        mount.rename(away)
        mount.mkdir()
        time.sleep(8)
        if left := sorted(os.listdir(mount)):
            return [f"the local disk got {left}, and the advice is {status()['advice']}"]
        wait_for("advice", lambda: status()["advice"])
        away.rename(mount)
        wait_for("the archive to go on", is_level)
        daybook("verify", "--data", mount, "--keys", c.dir).check_returncode()
    return []


run(check)
