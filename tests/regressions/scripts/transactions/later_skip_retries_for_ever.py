"""A try handles an error in a branch, and is lost. After a migration its retries skip the branch, and later go on from YD001, as every try does.
Expected: the id is closed, and the next one commits, once. CONTROL=1 leaves out the first try.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def work(db: Db) -> None:
    [(n,)] = db.execute("SELECT n FROM stock")
    if n < 5:
        with suppress(psycopg.errors.UniqueViolation), db.transaction():
            db.execute("INSERT INTO reorders VALUES (1)")
    with suppress(psycopg.DatabaseError), db.transaction():
        db.execute("SELECT n FROM stock AS OF POSITION 999999999")
    db.execute("INSERT INTO sales VALUES (1)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE reorders (n INT UNIQUE); INSERT INTO reorders VALUES (1)")
        other.execute("CREATE TABLE sales (n INT); CREATE TABLE stock (n INT)")
        other.execute("INSERT INTO stock VALUES (2)")
        request = Request(c, by_psycopg(c, work), "SELECT n FROM sales")
        request.leave_unfinished()
        other.execute("UPDATE stock SET n = 50; CREATE TABLE unrelated (k INT)")
        return request.finish([(1,)])


run(check)
