"""With psqlODBC's UseDeclareFetch=1 and autocommit off, a try reads, skips a write whose lock is busy, handles 23505 and is lost. Its retry gets the lock.
Expected: the id is closed, and the next one commits, once. CONTROL=1 leaves out the first try.
"""

import pyodbc
from rig import Cluster, run
from tries import Request, by_odbc


def optional(db: pyodbc.Connection, handled: str, *statements: str) -> None:
    db.execute("SAVEPOINT s")
    try:
        for sql in statements:
            db.execute(sql).close()
    except pyodbc.Error as error:
        if error.args[0] != handled:
            raise
        db.execute("ROLLBACK TO s")


def work(db: pyodbc.Connection) -> None:
    db.execute("SELECT k FROM tags").fetchall()
    optional(db, "55P03", "SELECT n FROM tally FOR UPDATE NOWAIT", "UPDATE tally SET n = n + 1")
    optional(db, "23505", "INSERT INTO tags VALUES (1)")
    db.execute("INSERT INTO sales VALUES (1)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        other.execute("CREATE TABLE tally (n INT); INSERT INTO tally VALUES (0)")
        other.execute("CREATE TABLE sales (k INT)")
        request = Request(c, by_odbc(c, work, "UseDeclareFetch=1"), "SELECT k, n FROM sales, tally")
        with other.transaction():
            other.execute("SELECT n FROM tally FOR UPDATE")
            request.leave_unfinished()
        return request.finish([(1, 1)])


run(check)
