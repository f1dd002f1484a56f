"""Beside W197: `verify` says "ok" of a lone replica's folder that has lost entries, and on which the replica does not start.

Steps: one log replica, 300 rows, a clean stop. The open segment is cut to 4 KiB. Run `verify --data log1`.
Expected: it fails, since the folder's own `end` names a later position. Got: exit 0. CONTROL=1 cuts nothing.
"""

import os
import re

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c:
        db, folder = c.connect(), c.dir / "log1"
        db.execute("CREATE TABLE t (id int)")
        for _ in range(300):
            db.execute("INSERT INTO t VALUES (1)")
        last = int(db.info.parameter_status("daybook.position"))
        c.stop("proj1", "log1")
        if os.environ.get("CONTROL") != "1":
            os.truncate(max(folder.glob("*.open")), 4096)
        done = daybook("verify", "--data", folder)
        if done.returncode:
            return []
        kept = int(re.findall(r"log: (\d+) entries", done.stdout)[0])
        return [f"verify says ok with {kept} of {last} entries"] * (kept < last)


run(check)
