"""A batch that has committed gets 42501 or YD003 if its last statement is a long FETCH that is cut short (P5, P7).

Steps: Ana sends `DECLARE; INSERT; FETCH ALL` as one message, and reads slowly. Once another session sees her row,
she loses SELECT on the cursor's table. In a second run the log is killed instead.
Expected: 40003, since the batch has committed.
Got: 42501 and YD003, which say that nothing was written. Clients retry the second.
CONTROL=1 ends the batch with a long RETURNING.
"""

import os
import time

from psycopg.pq import DiagnosticField
from rig import Cluster, run, wait_for

LAST = (
    "UPDATE rx SET note = note RETURNING note"
    if os.environ.get("CONTROL") == "1"
    else "FETCH ALL c"
)
BATCH = f"DECLARE c CURSOR FOR SELECT note FROM rx; INSERT INTO visit VALUES (1); {LAST}"


def attempt(fault: str) -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE ana LOGIN PASSWORD 'pw'; CREATE TABLE visit (n int);
            CREATE TABLE rx (id int PRIMARY KEY, note text); GRANT ALL ON rx, visit TO ana;
            INSERT INTO rx SELECT n, repeat('x', 900) FROM generate_series(1, 14000) n""")
        ana = c.connect(user="ana", password="pw")
        ana.pgconn.send_query(BATCH.encode())
        wait_for("the commit", lambda: db.execute("SELECT * FROM visit").fetchall())
        if fault == "REVOKE":
            db.execute("REVOKE SELECT ON rx FROM ana")
        else:
            c.kill("log1")
            time.sleep(11)
        codes = [
            it.error_field(DiagnosticField.SQLSTATE) for it in iter(ana.pgconn.get_result, None)
        ]
        return [
            f"after {fault}, a batch that committed got {code.decode()}, not 40003"
            for code in codes
            if code and code != b"40003"
        ]


run(lambda: attempt("REVOKE") + attempt("the log's death"))
