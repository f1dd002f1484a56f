"""A request fails at a query before its write, so its id stays set. The session's next READ ONLY transaction is taken for a
later try: it reads the old snapshot, gets 40001 at its commit, and so frees the request, whose next try is saved.

CONTROL=1 resets the id before the reader.
"""

import os

import psycopg
from rig import Cluster, run

LOOKUP = "SELECT n FROM stock"


def attempt(db: psycopg.Connection) -> str:
    db.execute("SET daybook.request_id = 'dispense-1'")
    try:
        with db.transaction():
            db.execute(LOOKUP)
            db.execute("SELECT 1 / n FROM stock")
            db.execute("UPDATE stock SET n = n - 1")
    except psycopg.Error as error:
        return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, c.connect() as other:
        other.execute("CREATE TABLE stock (n INT); INSERT INTO stock VALUES (0)")
        assert attempt(db) == "22012"
        other.execute("UPDATE stock SET n = 9")
        if os.environ.get("CONTROL") == "1":
            db.execute("RESET daybook.request_id")
        db.execute("BEGIN READ ONLY")
        [(n,)] = db.execute(LOOKUP)
        try:
            db.execute("COMMIT")
        except psycopg.Error as error:
            wrong.append(f"a READ ONLY transaction got {error.sqlstate}")
        if n != 9:
            wrong.append(f"a READ ONLY transaction read {n}, after 9 was acknowledged")
        if attempt(other) == "committed":
            wrong.insert(0, "the request failed with 22012, and its next try was saved")
    return wrong


run(check)
