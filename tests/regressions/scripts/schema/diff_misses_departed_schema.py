"""diff() agrees with AS OF, or gets 55000 (P39, P167, and docs/schemas.md, "The path").

Steps: the path is `north, public`, and both have a table `stock`. Both change between positions
a and b, and diff('stock', a, b) gives north's change. The schema `north` is then renamed, or dropped.
`stock AS OF` a and b still read north's table.
Expected: the same diff gives north's change again, or 55000, as it does after DROP TABLE.
Got: public's change, with no error.
CONTROL=1 drops or moves only the table, and leaves the schema.
"""

import os

import psycopg
from rig import Cluster, run

CHANGES = ["ALTER SCHEMA north RENAME TO closed", "DROP SCHEMA north CASCADE"]
if os.environ.get("CONTROL") == "1":
    CHANGES = [
        "CREATE SCHEMA closed; ALTER TABLE north.stock SET SCHEMA closed",
        "DROP TABLE north.stock",
    ]


def check() -> list[str]:
    wrong = []
    for change in CHANGES:
        with Cluster() as c, c.connect() as db:
            db.execute("""CREATE SCHEMA north; SET search_path = north, public;
                CREATE TABLE north.stock (drug text PRIMARY KEY);
                CREATE TABLE public.stock (drug text PRIMARY KEY)""")
            [(a,)] = db.execute("SHOW daybook.position")
            db.execute(
                "INSERT INTO stock VALUES ('north'); INSERT INTO public.stock VALUES ('public')"
            )
            [(b,)] = db.execute("SHOW daybook.position")
            query = f"SELECT drug FROM diff('stock', {a}, {b})"
            assert db.execute(query).fetchall() == [("north",)]
            db.execute(change)
            assert db.execute(f"SELECT * FROM stock AS OF POSITION {b}").fetchall() == [("north",)]
            try:
                got = db.execute(query).fetchall()
            except psycopg.errors.ObjectNotInPrerequisiteState:
                continue
            if got != [("north",)]:
                wrong.append(f"after {change}: expected north's change or 55000, got {got}")
    return wrong


run(check)
