"""A stale copy of a one-replica cluster's whole folder starts as if it were whole.

Steps: copy the cluster's folder, with its configuration and every node's data. The cluster goes on, and acknowledges a
write. Stop it, and start the copy: first where it lies, and then in the original's place after a reboot.
Expected: it does not start, or it has the write.
Got: it serves without the write, and would use its position again. Nothing that it can read knows of the write.
CONTROL=1 puts the copy in the original's place with no reboot, and is refused.
"""

import os
import shutil

from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def start(c: Cluster, how: str) -> list[str]:
    c.start("log1", "proj1")
    wait_for("its start", lambda: not c.alive("log1") or c.status()["proj1"]["state"] == "serving")
    is_whole = not c.alive("log1") or c.connect().execute("SELECT * FROM t").fetchall()
    c.kill("proj1", "log1")
    return [] if is_whole else [f"{how}, it serves without the acknowledged row"]


def check() -> list[str]:
    with Cluster() as c:
        c.connect().execute("CREATE TABLE t (note text)")
        c.stop("proj1", "log1")
        copy = shutil.copytree(c.dir, c.scratch / "copy")
        c.start("log1", "proj1")
        c.settle()
        c.connect().execute("INSERT INTO t VALUES ('acknowledged')")
        c.stop("proj1", "log1")
        wrong, original = [], c.config
        if not CONTROL:
            c.config = shutil.copytree(copy, c.scratch / "elsewhere") / original.name
            wrong += start(c, "under another path")
            c.config = original
            for marker in c.markers.iterdir():
                shutil.rmtree(marker)
        shutil.rmtree(c.dir)
        copy.rename(c.dir)
        return wrong + start(c, "put back")


run(check)
