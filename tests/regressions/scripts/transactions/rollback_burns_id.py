"""A try skips a duplicate in a savepoint. Then something outside the database fails, so its client rolls back.
Expected: the id is closed, and the next one commits, once. CONTROL=1 leaves out the first try.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def work(db: Db) -> None:
    db.execute("INSERT INTO fill VALUES (1)")
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO patient VALUES (%s)", [7])


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fill (id INT); CREATE TABLE patient (id INT PRIMARY KEY)")
        db.execute("INSERT INTO patient VALUES (7)")
        request = Request(c, by_psycopg(c, work), "SELECT id FROM fill")
        request.leave_unfinished("ROLLBACK")
        return request.finish([(1,)])


run(check)
