"""A request that failed with 23505 commits on a later try, if anybody changed any schema during a try between.

Each try inserts in a savepoint. On 23505 it returns to the savepoint, runs one plain query and rolls back.
It never goes on to commit from the error. CONTROL=1 leaves out the unrelated CREATE TABLE.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        other.execute(
            "CREATE TABLE rx (k INT PRIMARY KEY); INSERT INTO rx VALUES (6); CREATE TABLE notes (k INT)"
        )

        def attempt(meanwhile: str | None = None) -> str:
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'; SAVEPOINT s")
            try:
                try:
                    db.execute("INSERT INTO rx VALUES (6)")
                except psycopg.errors.UniqueViolation:
                    db.execute("ROLLBACK TO s")
                    if meanwhile:
                        other.execute(meanwhile)
                    db.execute("SELECT count(*) FROM notes")
                    db.execute("ROLLBACK")
                    return "23505"
                db.execute("COMMIT")
                return "committed"
            except psycopg.errors.SerializationFailure:
                db.execute("ROLLBACK")
                return "40001"

        outcomes = [attempt()]
        other.execute("DELETE FROM rx")
        outcomes += [attempt(None if CONTROL else "CREATE TABLE unrelated (k INT)"), attempt()]
        assert outcomes[0] == "23505", outcomes
        return [f"one request id gave {outcomes}"] if "committed" in outcomes else []


run(check)
