"""Work in parts under an added primary key takes a key twice, once the horizon has passed that row's deletion.

Steps: a copy with ON CONFLICT DO NOTHING stops at a bad row, past key 5. That row is deleted, the horizon passes
the deletion, and the row is inserted again. The call is sent again.
Expected: key 5 is copied once. Got: twice.
"""

import psycopg
from rig import Cluster, run

CALL = """CALL daybook.in_parts('bill',
    $$INSERT INTO billed SELECT id, 1 / days FROM dose ON CONFLICT DO NOTHING$$)"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE dose (id int, days int); CREATE TABLE billed (id int, n int);
            INSERT INTO dose SELECT g, (g <> 2000)::int FROM generate_series(1, 3000) g""")
        db.execute("ALTER TABLE dose ADD PRIMARY KEY (id)")
        try:
            db.execute(CALL)
            raise AssertionError("the work did not stop")
        except psycopg.errors.StatementCompletionUnknown:
            pass
        db.execute("DELETE FROM dose WHERE id = 5")
        [(later,)] = db.execute("UPDATE dose SET days = 1 WHERE id = 2000 RETURNING _position")
        db.execute("CALL daybook.advance_horizon(%s)", [later])
        db.execute("INSERT INTO dose VALUES (5, 1)")
        db.execute(CALL)
        [counts] = db.execute("SELECT count(*), count(DISTINCT id) FROM billed")
        return [f"rows and keys: {counts}"] * (counts != (3000, 3000))


run(check)
