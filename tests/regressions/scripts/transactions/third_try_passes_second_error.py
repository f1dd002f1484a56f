"""A try reads a flag, handles an error and is lost. After a migration, a second, under the next id, reads the flag changed, and fails in that branch.
The flag changes back. Expected: nothing is saved under either id, and the third commits, once. CONTROL=1 leaves out the first two tries.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def work(db: Db) -> None:
    [(is_low,)] = db.execute("SELECT n < 5 FROM stock")
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO tags VALUES (1)")
    if is_low:
        with db.transaction():
            db.execute("INSERT INTO reorders VALUES (1)")
    db.execute("INSERT INTO sales VALUES (1)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        for table in "tags", "reorders":
            other.execute(f"CREATE TABLE {table} (n INT UNIQUE); INSERT INTO {table} VALUES (1)")
        other.execute("CREATE TABLE sales (n INT); CREATE TABLE stock (n INT)")
        other.execute("INSERT INTO stock VALUES (9)")
        request = Request(c, by_psycopg(c, work), "SELECT n FROM sales")
        request.leave_unfinished()
        other.execute("UPDATE stock SET n = 2; CREATE TABLE unrelated (k INT)")
        request.expect_closed()
        request.leave_unfinished(gets="23505")
        other.execute("UPDATE stock SET n = 50")
        return request.finish([(1,)])


run(check)
