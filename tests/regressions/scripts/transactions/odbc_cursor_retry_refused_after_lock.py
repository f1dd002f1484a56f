"""With psqlODBC's UseDeclareFetch=1 and autocommit off, a try reads, skips a write whose lock is busy, handles 23505 and is lost. Its retry gets the
lock, and would meet that error next. Expected: it commits. Got: 22023 at the write, for good. CONTROL=1 sets UseDeclareFetch=0.
"""

import os
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

FETCH = int(os.environ.get("CONTROL") != "1")


def optional(db: pyodbc.Connection, handled: str, *statements: str) -> None:
    db.execute("SAVEPOINT s")
    try:
        for sql in statements:
            db.execute(sql).close()
    except pyodbc.Error as error:
        if error.args[0] != handled:
            raise
        db.execute("ROLLBACK TO s")


def attempt(login: str, *, is_lost: bool = False) -> str:
    with closing(pyodbc.connect(login)) as db:
        try:
            db.execute("SET LOCAL daybook.request_id = 'r'")
            db.execute("SELECT k FROM tags").fetchall()
            optional(
                db, "55P03", "SELECT n FROM tally FOR UPDATE NOWAIT", "UPDATE tally SET n = n + 1"
            )
            optional(db, "23505", "INSERT INTO tags VALUES (1)")
            db.execute("INSERT INTO sales VALUES (1)")
            if is_lost:
                return "lost"
            db.commit()
        except pyodbc.Error as error:
            return str(error.args[0])
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        other.execute("CREATE TABLE tally (n INT); INSERT INTO tally VALUES (0)")
        other.execute("CREATE TABLE sales (k INT)")
        given = conninfo_to_dict(c.conninfo())
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=db;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;"
            f"UseDeclareFetch={FETCH}"
        )
        with other.transaction():
            other.execute("SELECT n FROM tally FOR UPDATE")
            assert (first := attempt(login, is_lost=True)) == "lost", first
        outcomes = []
        while len(outcomes) < 4 and "committed" not in outcomes:
            outcomes.append(attempt(login))
        print(outcomes)
        return [f"no try had failed, but retries got {outcomes}"] * ("committed" not in outcomes)


run(check)
