"""A transaction commits on an error that is false at its position, if the statement had a parameter.

Steps: in a savepoint, ask for a table that does not exist, with a parameter, and catch 42P01. Another session makes the
table. The first writes a note that there is none, and commits.
Expected (P9; "errors that were rolled back still count as seen"): 40001.
With CONTROL=1 the query has a literal, and COMMIT gets 40001.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        db.execute("CREATE TABLE note (what text)")
        db.execute("BEGIN")
        try:
            with db.transaction():
                sql = "SELECT * FROM recalls WHERE id = "
                db.execute(sql + "1") if CONTROL else db.execute(sql + "%s", [1])
            raise AssertionError("expected 42P01")
        except psycopg.errors.UndefinedTable:
            pass
        # It sees no note, so it must come first. The other saw no table, so that must come first too.
        other.execute(
            "CREATE TABLE recalls (id int); INSERT INTO recalls SELECT 1 WHERE NOT EXISTS (SELECT FROM note)"
        )
        try:
            db.execute("INSERT INTO note VALUES ('no recalls')")
            db.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            db.execute("ROLLBACK")
            return []
        return ["both committed, though each saw the state before the other"]


run(check)
