"""A transaction that holds a lock waits for queued reports, and fails.

P178: "Writes, lookups and transactions that hold locks never wait for them", "nor short reports for long ones".
docs/reports.md says the same. docs/limits.md does give a role only 192 threads, so the two pages disagree.

One role asks for 200 receipts of long reports. Another of its sessions locks a row, and sums 100,000.
Expected: the sum at once.
Got: YD003 after 5 s, with the lock held meanwhile.

CONTROL=1 sends the reports with no receipt.
"""

import os
import time

import psycopg
from rig import Cluster, run

QUERY = "SELECT max(md5(patient || n)) FROM fills, generate_series(1, 1000) n"
REPORT = (
    QUERY
    if os.environ.get("CONTROL") == "1"
    else f"SELECT daybook.receipt($${QUERY}$$, '{{}}', NULL)"
)


def check() -> list[str]:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE fills (id INT PRIMARY KEY, patient TEXT);
            INSERT INTO fills SELECT n, md5(n::text) FROM generate_series(1, 100000) n""")
        auditors = [c.connect() for _ in range(200)]
        for auditor in auditors:
            auditor.pgconn.send_query(REPORT.encode())
            auditor.pgconn.flush()
        time.sleep(8)
        db.execute("BEGIN")
        db.execute("SELECT * FROM fills WHERE id = 7 FOR UPDATE")
        began = time.monotonic()
        try:
            db.execute("SELECT sum(id) FROM fills")
        except psycopg.Error as error:
            if error.sqlstate != "YD003":
                raise
            return [f"the holder's query got YD003 after {time.monotonic() - began:.1f} s: {error}"]
    return []


run(check)
