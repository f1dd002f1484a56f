"""A DROP removes only what its names meant when it was sent (P207, docs/schemas.md).

Steps: the path is `north, public`. Each has a unique index, a sequence and an enum of one name.
A list names north's twice, as in DROP INDEX north.one_each, one_each.
Expected: only north's goes, as in PostgreSQL 15 and as with DROP TABLE.
Got: public's goes too, with no notice.
CONTROL=1 names each once.
"""

import os

import psycopg
from rig import Cluster, run

OBJECTS = {
    "INDEX": ("one_each", "to_regclass"),
    "SEQUENCE": ("counter", "to_regclass"),
    "TYPE": ("state", "to_regtype"),
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE SCHEMA north; SET search_path = north, public")
        for schema in ("north", "public"):
            db.execute(f"""CREATE TABLE {schema}.rx (id int); CREATE UNIQUE INDEX one_each ON {schema}.rx (id);
                CREATE SEQUENCE {schema}.counter; CREATE TYPE {schema}.state AS ENUM ('open')""")
        for kind, (name, lookup) in OBJECTS.items():
            again = "" if os.environ.get("CONTROL") == "1" else f", {name}"
            try:
                db.execute(f"DROP {kind} north.{name}{again}")
            except psycopg.ProgrammingError:
                assert again
            if db.execute(f"SELECT {lookup}('public.{name}') IS NULL").fetchone() == (True,):
                wrong.append(
                    f"DROP {kind} north.{name}{again}: expected public.{name} to stay, but it has gone"
                )
    return wrong


run(check)
