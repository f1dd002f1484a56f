"""After a reboot, a lone log replica still starts on an open segment that was cut short, if a frame is left in it (P116; W180).

Steps: one log replica. Seal a segment, and write 300 rows. Stop. The open segment, made at a fixed size of megabytes, is cut to 4 KiB.
Reboot, and start with an empty projection.
Expected: it does not start, as when the file is cut to no bytes.
Got: it serves, without about 250 acknowledged rows.
CONTROL=1 cuts nothing.
"""

import os
import shutil
import subprocess

from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        db, folder = c.connect(), c.dir / "log1"
        db.execute("CREATE TABLE t (id int); CREATE TABLE scans (b bytea)")
        for _ in range(8):
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(1 << 20)])
        for _ in range(300):
            db.execute("INSERT INTO t VALUES (1)")
        wait_for("the sealing", lambda: len(list(folder.glob("*.open"))) == 1)
        c.stop("proj1", "log1")
        if not CONTROL:
            os.truncate(next(folder.glob("*.open")), 4096)
        shutil.rmtree(c.markers)
        c.markers.mkdir(0o700)
        shutil.rmtree(c.dir / "proj1")
        c.start("log1", "proj1")
        try:
            c.settle(10)
        except subprocess.CalledProcessError:
            assert not CONTROL
            return []
        [(kept,)] = c.connect().execute("SELECT count(*) FROM t")
        return [f"it serves {kept} of 300 acknowledged rows"] * (kept != 300)


run(check)
