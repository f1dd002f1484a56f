"""A lone replica that is started on an old copy of its folder, under another path, forgets acknowledged writes (W11 again).

Steps: log1's folder is copied to a new disk, and the cluster goes on. Later log1 is stopped, `log1` becomes a link to the
copy, which nobody brought up to date, and it is started with the same command. The machine does not reboot.
Expected (crates/log/README.md): "A lone replica that is behind its marker does not start."
Got: the marker is named by the canonical path, so none is found. It serves, and uses the positions again.
CONTROL=1 moves the old copy into place instead, and is refused.
"""

import os
import shutil

from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        folder = c.dir / "log1"
        c.connect().execute("CREATE TABLE t (note text)")
        c.stop("proj1", "log1")
        copy = shutil.copytree(folder, c.scratch / "new-disk")
        c.start("log1", "proj1")
        c.settle()
        c.connect().execute("INSERT INTO t VALUES ('acknowledged')")
        c.stop("proj1", "log1")
        folder.rename(c.scratch / "old-disk")
        if CONTROL:
            copy.rename(folder)
        else:
            folder.symlink_to(copy)
        shutil.rmtree(c.dir / "proj1")
        c.start("log1", "proj1")
        wait_for(
            "its start", lambda: not c.alive("log1") or c.status()["proj1"]["state"] == "serving"
        )
        if not c.alive("log1"):
            return []
        rows = c.connect().execute("SELECT note FROM t").fetchall()
        return (
            []
            if rows == [("acknowledged",)]
            else [f"it serves {rows}, without the acknowledged row"]
        )


run(check)
