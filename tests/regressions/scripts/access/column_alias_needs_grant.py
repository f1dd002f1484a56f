"""A list of column aliases needs SELECT on columns that the query does not read (P231).

Steps: a role with a grant on `id` alone sends `SELECT a FROM rx r (a, b)`.
Expected: the row, as in PostgreSQL 15. Got: 42501. CONTROL=1 renames only the first column.
"""

import os

import psycopg
from rig import Cluster, run

NAMES = "a" if os.environ.get("CONTROL") == "1" else "a, b"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, drug text); INSERT INTO rx VALUES (1, 'x');
            CREATE ROLE ana LOGIN PASSWORD 'pw'; GRANT SELECT (id) ON rx TO ana""")
        try:
            c.connect(user="ana", password="pw").execute(f"SELECT a FROM rx r ({NAMES})")
        except psycopg.errors.InsufficientPrivilege as error:
            return [f"expected the row, got {error}"]
        return []


run(check)
