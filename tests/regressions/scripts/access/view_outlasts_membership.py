"""A view that goes by `pg_has_role` goes on showing its rows after the REVOKE of that role (P79).

Steps: my_ward is `SELECT * FROM patient WHERE pg_has_role(ward, 'MEMBER')`. Ana, of ward_a, may read only the view.
She commits a request that reads it, declares a cursor WITH HOLD, and starts a long COPY. Then `REVOKE ward_a FROM ana`
returns, and a new query gives her nothing, AS OF too.
Expected: the repeat gets 40003, and the cursor and the COPY 42501, as under a policy with the same condition.
Got: all three give the ward's rows.
CONTROL=1 has the condition in a policy.
"""

import os

import psycopg
from rig import Cluster, run

ROWS = 200_000
TEST = "pg_has_role(ward, 'MEMBER')"
BY_VIEW = f"CREATE VIEW my_ward AS SELECT * FROM patient WHERE {TEST}"
BY_POLICY = f"""ALTER TABLE patient RENAME TO my_ward; ALTER TABLE my_ward ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON my_ward USING ({TEST})"""
LOOKUP = "SELECT id FROM my_ward WHERE id = 1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE ROLE ward_a; CREATE ROLE ana LOGIN PASSWORD 'pw' IN ROLE ward_a;
            CREATE TABLE patient (id int PRIMARY KEY, ward text, note text); CREATE TABLE visit (n int);
            INSERT INTO patient SELECT n, 'ward_a', repeat('x', 150) FROM generate_series(1, {ROWS}) n""")
        db.execute(BY_POLICY if os.environ.get("CONTROL") == "1" else BY_VIEW)
        db.execute("GRANT SELECT ON my_ward TO ana; GRANT INSERT ON visit TO ana")
        past = db.info.parameter_status("daybook.position")
        ana, copier = (c.connect(user="ana", password="pw") for _ in range(2))

        def request() -> list[object]:
            with ana.transaction():
                ana.execute("SET LOCAL daybook.request_id = 'visit 1'")
                ana.execute("INSERT INTO visit VALUES (1)")
                return ana.execute(LOOKUP).fetchall()

        assert request() == [(1,)]
        ana.execute(f"DECLARE held CURSOR WITH HOLD FOR {LOOKUP}")
        wrong = []
        try:
            with copier.cursor().copy("COPY (SELECT * FROM my_ward) TO STDOUT") as copy:
                copy.read()
                db.execute("REVOKE ward_a FROM ana")
                wrong.append(f"COPY: expected 42501, got {sum(1 for _ in copy)} more rows")
        except psycopg.errors.InsufficientPrivilege:
            pass
        assert not ana.execute(LOOKUP).fetchall()
        assert not ana.execute(f"SELECT id FROM my_ward AS OF POSITION {past}").fetchall()
        for what, code, ask in [
            ("cursor", "42501", lambda: ana.execute("FETCH ALL held").fetchall()),
            ("repeat", "40003", request),
        ]:
            try:
                wrong.append(f"{what}: expected {code}, got {ask()}")
            except psycopg.Error as error:
                if error.sqlstate != code:
                    raise
        return wrong


run(check)
