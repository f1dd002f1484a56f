"""A view with a constant such as 'rx'::regclass stops working after a rename, and then reads whichever table takes the name.

Expected: the view follows the rename, as in PostgreSQL, or the rename is refused (docs/schema.md).
Got: the rename succeeds. The view gives 42P01, and later another table's columns and another counter.
CONTROL=1 leaves out the renames.
"""

import os
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def answer(db: psycopg.Connection[Any], sql: str) -> object:
    """The rows, "ok", or the SQLSTATE."""
    try:
        cursor = db.execute(sql.encode(), prepare=False)
    except psycopg.DatabaseError as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else "ok"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id SERIAL); SELECT setval('rx_id_seq', 500)")
        db.execute("CREATE VIEW counter AS SELECT pg_sequence_last_value('rx_id_seq'::regclass)")
        db.execute(
            "CREATE VIEW fields AS SELECT attname FROM pg_attribute WHERE attrelid = 'rx'::regclass AND attnum > 0"
        )
        before = {view: answer(db, f"SELECT * FROM {view}") for view in ["counter", "fields"]}
        renames = (
            "ALTER TABLE rx RENAME TO archive; ALTER SEQUENCE rx_id_seq RENAME TO archive_id_seq"
        )
        wrong = []
        for change in [
            "SELECT 1" if CONTROL else renames,
            "CREATE TABLE rx (id SERIAL, other INT)",
        ]:
            answer(db, change)
            for view, old in before.items():
                if (now := answer(db, f"SELECT * FROM {view}")) != old:
                    wrong.append(f"after {change}: {view} was {old}, is {now}")
    return wrong


run(check)
