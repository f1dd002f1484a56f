"""A repeat gets its rows from a projection that has not yet applied the change of its policy's lookup (P14, P181).

Steps: a clerk's request reads under a policy that looks her up. A projection is paused, and her staff row is
deleted behind a large write. The projection goes on, with her repeat already waiting in its socket.
Expected: 40003. Got: the row.
CONTROL=1 lets the projection catch up first.
"""

import os

from psycopg.pq import DiagnosticField
from rig import Cluster, run

SCHEMA = """CREATE TABLE rx (drug text); CREATE TABLE staff (who text); CREATE TABLE notes (note text);
    INSERT INTO rx VALUES ('methadone'); INSERT INTO staff VALUES ('clerk');
    ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON rx USING (current_user IN (SELECT who FROM staff));
    CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON rx, staff, notes TO clerk"""
REQUEST = "BEGIN; SET LOCAL daybook.request_id = 'r'; INSERT INTO notes VALUES (''); SELECT * FROM rx; COMMIT"


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect() as db:
        db.execute(SCHEMA)
        c.connect("proj2").execute("SELECT * FROM rx")
        clerk = c.connect("proj2", user="clerk", password="pw")
        clerk.execute(REQUEST)
        c.pause("proj2")
        db.execute("INSERT INTO notes SELECT md5(n::text) FROM generate_series(1, 200000) n")
        db.execute("DELETE FROM staff")
        if os.environ.get("CONTROL") == "1":
            c.resume("proj2")
            assert not clerk.execute("SELECT * FROM rx").fetchall()
        clerk.pgconn.send_query(REQUEST.encode())
        c.resume("proj2")
        results = list(iter(clerk.pgconn.get_result, None))
        got = sum(it.ntuples for it in results), results[-1].error_field(DiagnosticField.SQLSTATE)
        return [f"expected no row and 40003, got {got}"] * (got != (0, b"40003"))


run(check)
