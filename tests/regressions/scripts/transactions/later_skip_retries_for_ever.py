"""A try handles an error in a branch, and is lost. After a migration its retries skip the branch, and later go on from YD001, as every try does.
Expected: a final answer, such as YD004. Got: 40001 for ever, so the manual's loop never ends. CONTROL=1 leaves out that query.
"""

import os
from contextlib import closing, suppress

import psycopg
from rig import Cluster, run


def attempt(c: Cluster, *, is_lost: bool = False) -> str:
    with closing(c.connect()) as db:
        try:
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
            [(n,)] = db.execute("SELECT n FROM stock")
            if n < 5:
                with suppress(psycopg.errors.UniqueViolation), db.transaction():
                    db.execute("INSERT INTO reorders VALUES (1)")
            if os.environ.get("CONTROL") != "1":
                with suppress(psycopg.DatabaseError), db.transaction():
                    db.execute("SELECT n FROM stock AS OF POSITION 999999999")
            db.execute("INSERT INTO sales VALUES (1)")
            if is_lost:
                return "lost"
            db.execute("COMMIT")
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE reorders (n INT UNIQUE); INSERT INTO reorders VALUES (1)")
        other.execute("CREATE TABLE sales (n INT); CREATE TABLE stock (n INT)")
        other.execute("INSERT INTO stock VALUES (2)")
        assert attempt(c, is_lost=True) == "lost"
        other.execute("UPDATE stock SET n = 50; CREATE TABLE unrelated (k INT)")
        outcomes = [attempt(c) for _ in range(20)]
        print(set(outcomes))
        return ["20 retries in a quiet cluster all got 40001"] * (set(outcomes) == {"40001"})


run(check)
