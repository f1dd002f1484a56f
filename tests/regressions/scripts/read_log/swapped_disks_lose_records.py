"""Log replicas that come back on each other's disks start without a word, and drop the records of reads that those hold.

Promise: P155, P156: a strict read's record reaches the log, unless most witnesses' files are lost.
Steps: 50 strict reads are answered. Every machine loses power, and the projection its disk. Each replica starts on the
next one's whole folder. CONTROL=1 gives each its own.
Expected: all 50 records, or a refusal to start.
Got: the cluster serves. Most records are gone, and a gap says that most replicas lost their disks.
"""

import os
import shutil

from rig import Cluster, run

SHIFT = 0 if os.environ.get("CONTROL") == "1" else 1


def check() -> list[str]:
    with Cluster(logs=5) as c:
        db = c.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY)")
        db.execute("INSERT INTO t SELECT n FROM generate_series(0, 49) n")
        for n in range(50):
            db.execute(f"SELECT id AS probe FROM t WHERE id = {n}")
        c.pause(*c.ports)
        c.kill(*c.ports)
        shutil.rmtree(c.markers)
        c.markers.mkdir(0o700)
        shutil.rmtree(c.dir / "proj1")
        disks = [(c.dir / name).rename(c.scratch / name) for name in c.logs]
        for name, disk in zip(c.logs, disks[SHIFT:] + disks[:SHIFT], strict=True):
            disk.rename(c.dir / name)
        c.start(*c.ports)
        c.settle()
        query = "SELECT 1 FROM daybook.reads WHERE statement LIKE 'SELECT id AS probe%'"
        found = len(c.connect().execute(query).fetchall())
        return [] if found == 50 else [f"{found} of 50 answered reads have a record"]


run(check)
