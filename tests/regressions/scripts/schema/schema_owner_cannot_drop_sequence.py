"""A schema's owner cannot drop a sequence that another role made in it.

Expected: its owner may drop anything in it (docs/schemas.md).
Got: 42501.
CONTROL=1 has the schema's owner make the sequence.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE SCHEMA north AUTHORIZATION ann")
        with c.connect(user="ann", password="pw") as ann:
            (ann if CONTROL else db).execute("CREATE SEQUENCE north.counter")
            try:
                ann.execute("DROP SEQUENCE north.counter")
            except psycopg.errors.InsufficientPrivilege as error:
                return [f"refused: {error}"]
    return []


run(check)
