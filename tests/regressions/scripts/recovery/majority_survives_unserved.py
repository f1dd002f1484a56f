"""After a power cut, four whole log replicas of five serve nothing until the fifth is back or replaced.

Steps: commit a row. Every log machine loses power (a kill, and the markers are removed), and four come back with
their disks. Wait 15 s, and read the row at its position.

Expected: the row. The brief: a saved write "appears in every query at that position or later, on every replica, as
long as a majority of log replicas survives".
Got: no leader, and after ten seconds no login or AS OF. This is by design, and README.md lists it among the limits:
it is the price of surviving old disks. Nothing is lost, and a blank fifth replica ends the wait.
"""

import shutil
import time

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster(5, 1) as c:
        with c.connect() as db:
            db.execute("CREATE TABLE t (id INT); INSERT INTO t VALUES (1)")
            position = db.info.parameter_status("daybook.position")
        c.kill(*c.logs)
        for marker in c.markers.iterdir():
            shutil.rmtree(marker) if marker.is_dir() else marker.unlink()
        c.start(*c.logs[:4])
        time.sleep(15)
        try:
            with c.connect() as db:
                rows = db.execute(f"SELECT * FROM t AS OF POSITION {position}".encode()).fetchall()
        except psycopg.Error as error:
            return [
                f"15 s after four of five replicas came back: {' '.join(str(error).split())[-100:]}"
            ]
    return [f"the row is gone: {rows}"] * (rows != [(1,)])


run(check)
