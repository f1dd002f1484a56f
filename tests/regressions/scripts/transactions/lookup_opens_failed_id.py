"""A try rolls back through its savepoint after an error, and a later one runs a query after the error and also rolls back.
Expected: the id is closed, to other statements too, and never succeeds. The next id takes them. CONTROL=1 leaves out those tries.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import CONTROL, Db, Request, by_psycopg, differs


def fail(db: Db) -> None:
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO rx VALUES (3)")


def fail_and_look(db: Db) -> None:
    fail(db)
    db.execute("SELECT count(*) FROM rx")


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (k INT PRIMARY KEY); INSERT INTO rx VALUES (3)")
        request = Request(c, by_psycopg(c, fail), "SELECT k FROM rx")
        request.leave_unfinished("ROLLBACK")
        request.send = by_psycopg(c, fail_and_look)
        request.expect_closed()
        request.send = by_psycopg(c, lambda db: db.execute("INSERT INTO rx VALUES (4)"))
        wrong = request.finish([(3,), (4,)])
        [(succeeded,)] = db.execute("SELECT daybook.request_succeeded('r')")
        return wrong + differs("request_succeeded of the first id", succeeded, CONTROL)


run(check)
