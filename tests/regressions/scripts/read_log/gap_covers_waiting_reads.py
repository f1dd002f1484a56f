"""Reads that waited seconds for their batch are in the log or in a gap, whatever is lost with them.

Steps: a client reads slowly for 7 s. Then every process is killed, and the projection's folder and every ring
are lost.
Expected: each answered read has a record, or lies within a gap.
"""

import shutil
import time
from datetime import UTC, datetime

from rig import Cluster, run

READS = 35
LOGGED = "SELECT parameters[1]::int FROM daybook.reads WHERE statement LIKE 'SELECT k FROM t%'"
GAPS = "SELECT parameters[1]::timestamptz, parameters[2]::timestamptz FROM daybook.reads WHERE statement LIKE 'records of reads may%'"


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        db, answered = c.connect(), []
        db.execute("CREATE TABLE t (k int PRIMARY KEY)")
        for key in range(READS):
            db.execute("SELECT k FROM t WHERE k = %s", [key])
            answered.append(datetime.now(UTC))
            time.sleep(0.2)
        c.kill(*c.ports)
        shutil.rmtree(c.dir / "proj1")
        for ring in [*c.dir.glob("log*/witness-*")]:
            ring.write_text("spoilt")
        c.start(*c.ports)
        c.settle()
        db = c.connect("proj2")
        logged, gaps = {key for (key,) in db.execute(LOGGED)}, db.execute(GAPS).fetchall()
        return [
            f"read {key} at {at} has no record, and the gaps are {gaps}"
            for key, at in enumerate(answered)
            if key not in logged and not any(start <= at <= end for start, end in gaps)
        ]


run(check)
