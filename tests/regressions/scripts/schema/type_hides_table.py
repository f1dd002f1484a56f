"""A type is taken for the table or the index of its name, so that changes of schema are skipped in silence.

Steps: the path has a type `app.status` before the table `public.status`. Change the table by its bare name.
Expected: each statement finds the table that a query does, and `IF NOT EXISTS` does not take a type for an index.

CONTROL=1 gives the type another name.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run

TYPE = "state" if os.environ.get("CONTROL") == "1" else "status"
#: Each change, and what has no rows once it is made.
CHANGES = {
    "ALTER TABLE IF EXISTS status DROP note": "pg_attribute WHERE attname = 'note'",
    "DROP POLICY IF EXISTS everyone ON status": "pg_policy",
    "DROP TABLE IF EXISTS status": "pg_tables WHERE tablename = 'status'",
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        db = c.connect()
        db.execute(f"""CREATE SCHEMA app; CREATE TYPE app.{TYPE} AS ENUM ('open'); CREATE TABLE app.rx (id int);
            CREATE TABLE status (id int, note text); CREATE POLICY everyone ON status USING (true)""")
        db.execute("SET search_path = app, public")
        db.execute("SELECT note FROM status")
        for change, left in CHANGES.items():
            with contextlib.suppress(psycopg.errors.UndefinedTable):
                db.execute(change)
            if db.execute(f"SELECT FROM {left}").rowcount:
                wrong.append(f"{change} did nothing")
        with contextlib.suppress(psycopg.errors.DuplicateObject, psycopg.errors.UniqueViolation):
            db.execute("CREATE UNIQUE INDEX IF NOT EXISTS status ON rx (id)")
            db.execute("INSERT INTO rx VALUES (1), (1)")
            wrong.append("a unique index was neither made nor refused")
    return wrong


run(check)
