"""Receipts that wait in the queue take all of their role's threads, and its other long queries fail (R87, P178).

Steps: one role asks for 200 receipts of long reports. Once 192 have threads, another of its sessions sums 100,000 rows.
Expected: the sum, since short reports do not wait for long ones. Got: YD003. CONTROL=1 asks for 20 receipts.
"""

import os
import time

import psycopg
from rig import Cluster, run

RECEIPTS = 20 if os.environ.get("CONTROL") == "1" else 200
QUERY = "SELECT max(md5(patient || n)) FROM fills, generate_series(1, 1000) n"


def check() -> list[str]:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE fills (id INT PRIMARY KEY, patient TEXT);
            INSERT INTO fills SELECT n, md5(n::text) FROM generate_series(1, 100000) n;
            CREATE ROLE auditor LOGIN PASSWORD 'pw'; GRANT SELECT ON fills TO auditor""")
        asker, *auditors = [c.connect(user="auditor", password="pw") for _ in range(RECEIPTS + 1)]
        for auditor in auditors:
            auditor.pgconn.send_query(f"SELECT daybook.receipt($${QUERY}$$, '{{}}', NULL)".encode())
            auditor.pgconn.flush()
        started = (
            "SELECT count(*) FROM pg_stat_activity WHERE usename = 'auditor' AND rows_processed > 0"
        )
        while db.execute(started).fetchall()[0][0] < min(RECEIPTS, 192):
            time.sleep(0.5)
        try:
            asker.execute("SELECT sum(id) FROM fills")
        except psycopg.Error as error:
            if error.sqlstate != "YD003":
                raise
            return [f"the role's short report got YD003: {error}"]
    return []


run(check)
