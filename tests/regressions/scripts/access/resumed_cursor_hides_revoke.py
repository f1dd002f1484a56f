"""A cursor that runs again in the background does not spare its session's next query the check after REVOKE.

Steps: leave a cursor waiting for a seat. Open a slow cursor on the feed, and free the seats while that begins.
Revoke the table, and fetch from the feed.
Expected: 42501.

CONTROL=1 leaves the first cursor out.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run
from seats import LONG_REPORT, seats_taken

OF_ROW = LONG_REPORT.replace("|| n", "|| n || m")
#: Its first row fills a batch, and its second needs a seat.
REPORT = f"""DECLARE report CURSOR FOR
    SELECT repeat('x', 300000 + m), CASE WHEN m = 2 THEN {OF_ROW} END FROM generate_series(1, 2) m"""
FEED = "DECLARE feed CURSOR FOR SELECT *, pg_sleep(5) FROM daybook.changes({})"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin, ThreadPoolExecutor(1) as pool:
        admin.execute("CREATE TABLE rx (patient TEXT PRIMARY KEY)")
        admin.execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO auditor")
        after = admin.info.parameter_status("daybook.position")
        admin.execute("INSERT INTO rx VALUES ('p-1')")
        db = c.connect(user="auditor", password="pw")
        with seats_taken(c, "auditor", "pw"):
            db.execute("BEGIN")
            if os.environ.get("CONTROL") != "1":
                db.execute(REPORT.encode())
                time.sleep(3)
            declared = pool.submit(db.execute, FEED.format(after).encode())
            time.sleep(2)
        declared.result()
        admin.execute("REVOKE SELECT ON rx FROM auditor")
        try:
            return [f"after REVOKE, the feed gave {db.execute('FETCH ALL feed').fetchall()}"]
        except psycopg.errors.InsufficientPrivilege:
            return []


run(check)
