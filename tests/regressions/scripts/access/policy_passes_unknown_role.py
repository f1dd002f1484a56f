"""Queries follow PostgreSQL 15 but for the listed differences (P207). A part of a policy that reads no
row fails at once (docs/row-security.md).

Steps: a policy keeps sealed rows from the role trainees, with the name mistyped as 'Trainees':
USING (NOT sealed OR NOT pg_has_role('Trainees', 'MEMBER')). A trainee reads the table.
Expected: 42704, role "Trainees" does not exist, as in PostgreSQL.
Got: pg_has_role gives false, and the trainee sees the sealed row.
CONTROL=1 spells the name right.
"""

import os

import psycopg
from rig import Cluster, run

NAME = "trainees" if os.environ.get("CONTROL") == "1" else "Trainees"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE Trainees; CREATE ROLE ana LOGIN PASSWORD 'pw' IN ROLE Trainees;
            CREATE TABLE rx (id int PRIMARY KEY, sealed bool);
            INSERT INTO rx VALUES (1, false), (2, true);
            GRANT SELECT ON rx TO ana; ALTER TABLE rx ENABLE ROW LEVEL SECURITY""")
        ana = c.connect(user="ana", password="pw")
        try:
            db.execute(
                f"CREATE POLICY p ON rx USING (NOT sealed OR NOT pg_has_role('{NAME}', 'MEMBER'))"
            )
            got = ana.execute("SELECT id FROM rx").fetchall()
        except psycopg.errors.UndefinedObject:
            return []
        return [f"expected 42704, got the sealed row: {got}"] if (2,) in got else []


run(check)
