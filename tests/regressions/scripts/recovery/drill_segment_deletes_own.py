"""The sealed segment of a restore makes the original's replica DELETE its own open segment, and acknowledged writes with it.

Steps: back up a one-replica cluster A, and restore it as B, which never runs. A acknowledges another write, and stops.
B's one sealed file is copied into A's folder. A starts. REBOOT=1 removes its marker first.
Expected (crates/log/README.md): the stray file is set aside, or the replica "stops, and deletes nothing".
Got: A's open segment is removed. With its marker it then refuses to start, for good. After a reboot it serves without the write.
CONTROL=1 copies no file.
"""

import os
import shutil

from rig import Cluster, daybook, run, wait_for

CONTROL, REBOOT = os.environ.get("CONTROL") == "1", os.environ.get("REBOOT") == "1"


def starts(c: Cluster) -> bool:
    c.start("log1", "proj1")
    wait_for("its start", lambda: not c.alive("log1") or c.status()["proj1"]["state"] == "serving")
    return c.alive("log1")


def check() -> list[str]:
    with Cluster() as c:
        db, folder, drill = c.connect(), c.dir / "log1", c.scratch / "drill"
        db.execute("CREATE TABLE t (note text)")
        daybook("backup", "--config", c.config, "--to", c.scratch / "backup").check_returncode()
        shape = ["--dir", drill, "--log", "127.0.0.1:1", "--projection", "127.0.0.1:2"]
        daybook(
            "restore", "--from", c.scratch / "backup", "--keys", c.dir, *shape
        ).check_returncode()
        db.execute("INSERT INTO t VALUES ('acknowledged')")
        db.close()
        c.stop("proj1", "log1")
        own, stray = next(folder.glob("*.open")), next((drill / "log1").glob("*.sealed"))
        if not CONTROL:
            shutil.copy(stray, folder)
        if REBOOT:
            shutil.rmtree(next(c.markers.iterdir()))
        shutil.rmtree(c.dir / "proj1")
        wrong = []
        if starts(c):
            rows = c.connect().execute("SELECT note FROM t").fetchall()
            wrong += (
                []
                if rows == [("acknowledged",)]
                else [f"it serves {rows}, without the acknowledged row"]
            )
        else:
            print(c.output("log1").read_text()[-400:])
        if not list(folder.glob(f"{own.name}*")):
            wrong.append(f"{own.name} was deleted; the folder has {sorted(os.listdir(folder))}")
        return wrong


run(check)
