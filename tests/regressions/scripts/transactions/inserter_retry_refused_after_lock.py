"""A role that may only insert tags takes a serial, skips a busy lock, handles 23505 and loses its connection. Its retry gets the lock,
and fails by itself on the same key. Expected: it commits. Got: 22023 for good. CONTROL=1 lets the role read tags.
"""

import os
from contextlib import closing, suppress

import psycopg
from rig import Cluster, run


def attempt(c: Cluster, *, is_lost: bool = False) -> str:
    with closing(c.connect(user="till", password="pw")) as db:
        try:
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
            [(sale,)] = db.execute("INSERT INTO sales DEFAULT VALUES RETURNING k")
            with suppress(psycopg.errors.LockNotAvailable), db.transaction():
                db.execute("SELECT n FROM tally FOR UPDATE NOWAIT")
            with suppress(psycopg.errors.UniqueViolation), db.transaction():
                db.execute("INSERT INTO tags VALUES (1, %s)", [sale])
            if is_lost:
                return "lost"
            db.execute("COMMIT")
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE tags (k INT UNIQUE, sale INT); INSERT INTO tags VALUES (1, 0)")
        other.execute("CREATE TABLE tally (n INT PRIMARY KEY); INSERT INTO tally VALUES (0)")
        other.execute("CREATE TABLE sales (k SERIAL); CREATE ROLE till LOGIN PASSWORD 'pw'")
        other.execute("GRANT ALL ON sales, tally TO till; GRANT INSERT ON tags TO till")
        if os.environ.get("CONTROL") == "1":
            other.execute("GRANT SELECT ON tags TO till")
        with other.transaction():
            other.execute("SELECT n FROM tally FOR UPDATE")
            assert attempt(c, is_lost=True) == "lost"
        outcomes = []
        while len(outcomes) < 4 and "committed" not in outcomes:
            outcomes.append(attempt(c))
        print(outcomes)
        return [f"no try had failed, but retries got {outcomes}"] * ("committed" not in outcomes)


run(check)
