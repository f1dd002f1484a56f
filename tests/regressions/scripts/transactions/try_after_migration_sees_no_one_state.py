"""A try catches a duplicate in a savepoint, and loses its connection. The row is deleted, another table is made, and the request is sent again.
Expected: no try is shown the old error beside today's rows. The id is closed, and the next one commits, once.
CONTROL=1 leaves out the first try.
"""

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg, differs


def check() -> list[str]:
    seen = []

    def work(db: Db) -> None:
        try:
            with db.transaction():
                db.execute("INSERT INTO t VALUES (1, 'mine')")
            existed = False
        except psycopg.errors.UniqueViolation:
            existed = True
        seen.append((existed, db.execute("SELECT v FROM t WHERE k = 1").fetchall()))

    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE t (k int PRIMARY KEY, v text)")
        other.execute("INSERT INTO t VALUES (1, 'theirs')")
        request = Request(c, by_psycopg(c, work), "SELECT k, v FROM t")
        request.leave_unfinished()
        seen.clear()
        other.execute("DELETE FROM t; CREATE TABLE unrelated (k int)")
        wrong = request.finish([(1, "mine")])
        return wrong + differs("what later tries saw", seen, [(False, [("mine",)])] * 2)


run(check)
