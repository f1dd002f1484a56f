"""A query of two positions cannot test a column whose enum was dropped between them.

Steps: an enum is replaced, as it must be to lose a label. A join of the two days asks for the rows with that label.
Expected: the row. Got: 42704, "enum 66042 does not exist".
CONTROL=1 keeps the old type.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
STEPS = [
    """CREATE TYPE state AS ENUM ('open', 'held'); CREATE TABLE rx (id INT PRIMARY KEY, state state);
    INSERT INTO rx VALUES (1, 'open'), (2, 'held')""",
    """ALTER TYPE state RENAME TO old; CREATE TYPE state AS ENUM ('open'); ALTER TABLE rx DROP state;
    ALTER TABLE rx ADD state state DEFAULT 'open';"""
    + ("" if CONTROL else "DROP TYPE old"),
]
TESTS = [("= 'held'", []), ("> %s", ["open"]), ("= ANY ('{held}')", [])]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        found, clauses = [], []
        for script in STEPS:
            db.execute(script.encode())
            [(position,)] = db.execute("SHOW daybook.position")
            clauses.append(f"AS OF POSITION {position}")
        early, late = clauses
        for test, given in TESTS:
            sql = f"SELECT id, x.state, y.state FROM rx {early} x JOIN rx {late} y USING (id) WHERE x.state {test}"
            try:
                if (rows := db.execute(sql.encode(), given).fetchall()) != [(2, "held", "open")]:
                    found.append(f"{sql}: {rows}")
            except psycopg.errors.UndefinedObject as error:
                found.append(f"{sql}: {error}")
        return found


run(check)
