"""A try gets 23505 in a savepoint, runs a query after an unrelated change of schema, and rolls back. The cause goes away.
Expected: no later try is saved under that id. A sender that has not reported the failure commits under the next one, once.
CONTROL=1 leaves out the first try.
"""

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE rx (k INT PRIMARY KEY); INSERT INTO rx VALUES (6)")
        other.execute("CREATE TABLE notes (k INT)")

        def work(db: Db) -> None:
            try:
                with db.transaction():
                    db.execute("INSERT INTO rx VALUES (6)")
            except psycopg.errors.UniqueViolation:
                other.execute("CREATE TABLE IF NOT EXISTS unrelated (k INT)")
                db.execute("SELECT count(*) FROM notes")
                raise

        request = Request(c, by_psycopg(c, work), "SELECT k FROM rx")
        request.leave_unfinished(gets="23505")
        other.execute("DELETE FROM rx")
        return request.finish([(6,)])


run(check)
