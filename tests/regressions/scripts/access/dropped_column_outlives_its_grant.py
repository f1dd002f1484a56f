"""DROP COLUMN ends the column's grants, but returns while a projection still honours them (P79).

Steps: a clerk may read one column. A projection is paused, and the column is dropped. Then the log is
paused, the projection goes on, and the clerk reads the column's past there.
Expected: an error. Got: the value.
CONTROL=1 revokes the grant instead.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int, drug text); INSERT INTO rx VALUES (1, 'methadone');
            CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT (drug) ON rx TO clerk;
            ALTER ROLE clerk SET daybook.read_log = 'off'""")
        query = f"SELECT drug FROM rx AS OF POSITION {db.info.parameter_status('daybook.position')}"
        clerk = c.connect("proj2", user="clerk", password="pw")
        assert clerk.execute(query).fetchall()
        c.pause("proj2")
        db.execute("REVOKE ALL ON rx FROM clerk" if CONTROL else "ALTER TABLE rx DROP drug")
        c.pause("log1", "proj1")
        c.resume("proj2")
        try:
            return [f"the clerk still gets {clerk.execute(query).fetchall()}"]
        except psycopg.DatabaseError:
            return []


run(check)
