"""With psqlODBC's UseDeclareFetch=1 and autocommit off, a try reads the stock and the time, writes, handles an error, and loses its
connection. The stock changes.
Expected: the id is closed, and the next one commits, once. CONTROL=1 leaves out the first try.
"""

from contextlib import suppress

import pyodbc
from rig import Cluster, run
from tries import Request, by_odbc


def work(db: pyodbc.Connection) -> None:
    db.execute("SELECT n FROM stock").fetchall()
    [(key,)] = db.execute("SELECT now()::text").fetchall()
    db.execute("INSERT INTO sales VALUES (?)", key)
    with suppress(pyodbc.IntegrityError):
        db.execute("INSERT INTO tags VALUES (1)")
    db.execute("INSERT INTO lines VALUES (?)", key)


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        admin.execute("CREATE TABLE stock (n INT); INSERT INTO stock VALUES (2)")
        admin.execute("CREATE TABLE sales (k TEXT); CREATE TABLE lines (k TEXT)")
        saved = "SELECT sales.k = lines.k FROM sales FULL JOIN lines ON sales.k = lines.k"
        request = Request(c, by_odbc(c, work, "UseDeclareFetch=1"), saved)
        request.leave_unfinished()
        admin.execute("UPDATE stock SET n = 50")
        return request.finish([(True,)])


run(check)
