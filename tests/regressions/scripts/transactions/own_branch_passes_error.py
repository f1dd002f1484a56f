"""A try gets 23505 in a savepoint, and loses its connection. Its retry leaves that statement out, for a reason of the client's own.
Expected: nothing is saved under the id, since the first try may have failed. The next one commits, once. CONTROL=1 leaves out the first try.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def pay(db: Db) -> None:
    db.execute("INSERT INTO paid VALUES (10)")


def pay_and_fail(db: Db) -> None:
    pay(db)
    with suppress(psycopg.errors.UniqueViolation):
        db.execute("SAVEPOINT s; INSERT INTO rx VALUES (3)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (k INT PRIMARY KEY); INSERT INTO rx VALUES (3)")
        db.execute("CREATE TABLE paid (n INT)")
        request = Request(c, by_psycopg(c, pay_and_fail), "SELECT n FROM paid")
        request.leave_unfinished()
        request.send = by_psycopg(c, pay)
        return request.finish([(10,)])


run(check)
