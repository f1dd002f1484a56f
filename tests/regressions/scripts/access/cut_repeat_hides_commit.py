"""A repeat of a committed request ends with FATAL 42501 if its long result is cut short (P5, P7, P14).

Steps: Ana commits a request with a long RETURNING and an INSERT. She repeats it, with those two in one message
and the COMMIT yet to come. She loses SELECT while the rows are leaving.
Expected: 40003, which names the commit. Got: 42501, which says that the request failed.
CONTROL=1 sends the first statement alone.
"""

import os
import select

from psycopg.pq import DiagnosticField
from rig import Cluster, run

BEGIN = "BEGIN; SET LOCAL daybook.request_id = 'r'"
LONG = "UPDATE rx SET note = note RETURNING note"
BOTH = f"{LONG}; INSERT INTO visit VALUES (1)"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE ana LOGIN PASSWORD 'pw'; CREATE TABLE visit (n int);
            CREATE TABLE rx (id int PRIMARY KEY, note text); GRANT ALL ON rx, visit TO ana;
            INSERT INTO rx SELECT n, repeat('x', 900) FROM generate_series(1, 14000) n""")
        c.connect(user="ana", password="pw").execute(f"{BEGIN}; {BOTH}; COMMIT")
        ana = c.connect(user="ana", password="pw")
        ana.execute(BEGIN)
        ana.pgconn.send_query((LONG if os.environ.get("CONTROL") == "1" else BOTH).encode())
        select.select([ana.pgconn.socket], [], [], 60)
        db.execute("REVOKE SELECT ON rx FROM ana")
        codes = (
            it.error_field(DiagnosticField.SQLSTATE) for it in iter(ana.pgconn.get_result, None)
        )
        code = next(filter(None, codes), None)
        return (
            []
            if code == b"40003"
            else [f"the repeat of a committed request: expected 40003, got {code!r}"]
        )


run(check)
