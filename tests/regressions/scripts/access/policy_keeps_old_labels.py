"""A kept plan of the past has the labels that its policy's enum had when it was planned (P25).

Steps: read the past under a policy that casts a setting to an enum. Add a label, set it, and ask again.
Expected: what the same query gives on a projection that has not planned it. Got: 22P02.

CONTROL=1 leaves out the first read.
"""

import os

import psycopg
from rig import Cluster, run

SCHEMA = """CREATE ROLE clerk LOGIN PASSWORD 'pw'; CREATE TYPE level AS ENUM ('low', 'high');
CREATE TABLE notes (id int, secrecy level); INSERT INTO notes VALUES (1, 'low'), (2, 'high');
GRANT SELECT ON notes TO clerk; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY cleared ON notes USING (secrecy <= current_setting('app.clearance')::level)"""


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute(SCHEMA)
        [(position,)] = admin.execute("SHOW daybook.position")
        past = f"SELECT id FROM notes AS OF POSITION {position}"
        admin.execute("CREATE TABLE later (id int)")
        clerk = c.connect(user="clerk", password="pw")
        if os.environ.get("CONTROL") != "1":
            clerk.execute("SET app.clearance = 'low'")
            clerk.execute(past)
        admin.execute("ALTER TYPE level ADD VALUE 'middle' BEFORE 'high'")
        clerk.execute("SELECT 1")
        clerk.execute("SET app.clearance = 'middle'")
        try:
            rows = clerk.execute(past).fetchall()
        except psycopg.errors.InvalidTextRepresentation as error:
            return [f"the past gives {error!r}"]
        return [] if rows == [(1,)] else [f"the past has {rows}"]


run(check)
