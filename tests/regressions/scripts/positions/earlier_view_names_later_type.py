"""A view at an earlier position shows a type's later name.

Steps: views show an enum's name. The type is renamed, and each view is read from before that, beside a later table.
Expected: the earlier name, or 0A000. Got: the later name.
CONTROL=1 leaves the name alone.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SHOWN = ["pg_typeof(state)", "pg_typeof(state)::text", "format_type(pg_typeof(state), NULL)"]
STEPS = [
    "CREATE TYPE was AS ENUM ('open'); CREATE TABLE rx (state was); INSERT INTO rx VALUES ('open');"
    + "".join(f"CREATE VIEW v{n} AS SELECT {it} FROM rx;" for n, it in enumerate(SHOWN)),
    "UPDATE rx SET state = 'open'" if CONTROL else "ALTER TYPE was RENAME TO later",
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        found, clauses = [], []
        for script in STEPS:
            db.execute(script.encode())
            [(position,)] = db.execute("SHOW daybook.position")
            clauses.append(f"AS OF POSITION {position}")
        early, late = clauses
        for number, shown in enumerate(SHOWN):
            try:
                rows = db.execute(
                    f"SELECT v.* FROM v{number} {early} v, rx {late}".encode()
                ).fetchall()
            except psycopg.errors.FeatureNotSupported:
                rows = db.execute(f"SELECT * FROM v{number} {early}".encode()).fetchall()
            if rows != [("was",)]:
                found.append(f"{shown}: {rows}")
        return found


run(check)
