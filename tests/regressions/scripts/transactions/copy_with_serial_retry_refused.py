"""A try takes a serial, handles 23505 from a COPY of lines that use it, and loses its connection.
Expected: the id is closed, and the next one commits, once. CONTROL=1 leaves out the first try.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def work(db: Db) -> None:
    [(sale,)] = db.execute("INSERT INTO sales DEFAULT VALUES RETURNING k")
    with (
        suppress(psycopg.errors.UniqueViolation),
        db.transaction(),
        db.cursor().copy("COPY lines FROM STDIN") as copy,
    ):
        copy.write(f"{sale}\t7\n{sale}\t7\n")
    db.execute("INSERT INTO lines VALUES (%s, 7)", [sale])


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE sales (k SERIAL PRIMARY KEY)")
        other.execute("CREATE TABLE lines (sale INT, item INT, PRIMARY KEY (sale, item))")
        saved = "SELECT item, k = sale FROM sales FULL JOIN lines ON k = sale"
        request = Request(c, by_psycopg(c, work), saved)
        request.leave_unfinished()
        return request.finish([(7, True)])


run(check)
