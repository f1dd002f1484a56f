"""A member of a role that is a superuser can read every table, although it does not inherit SUPERUSER.

Steps: ana is a member of dba, which is a superuser, and may create views. She is refused the table rx.
She makes a view of it and gives that view to dba, or replaces a view that dba owns.
Expected: docs/roles.md says that a member never gets SUPERUSER, and she cannot
SET ROLE to it. So one of her statements is refused.
Got: she reads rx, which belongs to another role. The view reads with its owner's SUPERUSER.
"""

import psycopg
from rig import Cluster, run

CASES = [
    ["CREATE VIEW mine AS SELECT * FROM rx", "ALTER VIEW mine OWNER TO dba", "SELECT * FROM mine"],
    ["CREATE OR REPLACE VIEW report AS SELECT id, patient FROM rx", "SELECT * FROM report"],
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        c.connect().execute("""
            CREATE TABLE rx (id int PRIMARY KEY, patient text);
            INSERT INTO rx VALUES (1, 'Patient-Zero');
            CREATE ROLE dba SUPERUSER;
            CREATE VIEW report AS SELECT 1 AS id;
            ALTER VIEW report OWNER TO dba""")
        try:
            c.connect().execute(
                "CREATE ROLE ana LOGIN PASSWORD 'pw' IN ROLE dba; GRANT CREATE ON SCHEMA public TO ana"
            )
        except psycopg.Error:
            return []
        ana = c.connect(user="ana", password="pw")
        assert ana.execute(
            "SELECT has_table_privilege(to_regclass('rx'), 'SELECT')"
        ).fetchone() != (True,)
        for statements in CASES:
            try:
                rows = [ana.execute(sql) for sql in statements][-1].fetchall()
                wrong.append(f"ana has no grant on rx, and got {rows} after {statements[-2]!r}")
            except psycopg.Error as error:
                print(f"refused: {error}")
    return wrong


run(check)
