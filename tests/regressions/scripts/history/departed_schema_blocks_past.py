"""The path skips schemas on which the role lacks USAGE (docs/schemas.md, P231, P168).

Steps: Ann's path is `north, public`. Both have a table `stock`, and she has never had USAGE on north.
So `stock AS OF POSITION p` gives her public's rows. north is then renamed, or dropped.
Expected: the same rows.
Got: 42501, for the schema that her path skipped.
CONTROL=1 drops only north's table.
"""

import os

import psycopg
from rig import Cluster, run

CHANGES = ["ALTER SCHEMA north RENAME TO closed", "DROP SCHEMA north CASCADE"]
if os.environ.get("CONTROL") == "1":
    CHANGES = ["DROP TABLE north.stock"]


def check() -> list[str]:
    wrong = []
    for change in CHANGES:
        with Cluster() as c, c.connect() as db:
            db.execute("""CREATE ROLE ann LOGIN PASSWORD 'pw'; ALTER ROLE ann SET search_path = north, public;
                CREATE SCHEMA north; CREATE TABLE north.stock (drug text); CREATE TABLE stock (drug text);
                INSERT INTO stock VALUES ('public'); GRANT SELECT ON stock TO ann""")
            [(position,)] = db.execute("SHOW daybook.position")
            ann, query = (
                c.connect(user="ann", password="pw"),
                f"SELECT * FROM stock AS OF POSITION {position}",
            )
            assert ann.execute(query).fetchall() == [("public",)]
            db.execute(change)
            try:
                got: object = ann.execute(query).fetchall()
            except psycopg.errors.InsufficientPrivilege as error:
                got = f"42501, {error.diag.message_primary}"
            if got != [("public",)]:
                wrong.append(f"after {change}: expected public's row, got {got}")
    return wrong


run(check)
