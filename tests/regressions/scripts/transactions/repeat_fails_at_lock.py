"""The repeat of a committed request fails at LOCK ... IN ACCESS SHARE MODE once that table is renamed, and ends in ROLLBACK.

CONTROL=1 takes the lock IN SHARE MODE.
"""

import os

import psycopg
from rig import Cluster, run

MODE = "SHARE" if os.environ.get("CONTROL") == "1" else "ACCESS SHARE"


def attempt(db: psycopg.Connection) -> str:
    try:
        with db.transaction():
            db.execute("SET LOCAL daybook.request_id = 'fill-1'")
            db.execute("UPDATE rx SET fills = fills + 1")
            db.execute(f"LOCK TABLE staging IN {MODE} MODE")
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error}"
    return f"position {db.info.parameter_status('daybook.position')}"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as retrier:
        db.execute(
            "CREATE TABLE rx (fills int); INSERT INTO rx VALUES (0); CREATE TABLE staging (k int)"
        )
        first = attempt(db)
        assert first.startswith("position"), first
        db.execute("ALTER TABLE staging RENAME TO done")
        again = attempt(retrier)
        return [] if again == first else [f"the first try got {first}, and its repeat {again}"]


run(check)
