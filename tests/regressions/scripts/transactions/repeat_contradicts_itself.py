"""A try looks for key 6, gets 23505 for it in a savepoint, and loses its connection. Key 6 is deleted, and the request is sent again.
Expected: no try finds the key free and then gets 23505 for it. The id is closed, and the next one commits, once.
CONTROL=1 leaves out the first try.
"""

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg, differs


def check() -> list[str]:
    seen = []

    def work(db: Db) -> None:
        found = db.execute("SELECT k FROM stock WHERE k = 6").rowcount
        try:
            with db.transaction():
                db.execute("INSERT INTO stock VALUES (6)")
            seen.append((found, "inserted"))
        except psycopg.errors.UniqueViolation:
            seen.append((found, "23505"))

    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE stock (k INT PRIMARY KEY); INSERT INTO stock VALUES (6)")
        request = Request(c, by_psycopg(c, work), "SELECT k FROM stock")
        request.leave_unfinished()
        seen.clear()
        other.execute("DELETE FROM stock")
        return request.finish([(6,)]) + differs("what later tries saw", seen, [(0, "inserted")] * 2)


run(check)
