"""A try takes a serial, looks up a value that it then caches, handles 23505 on a line with that serial, and loses its connection.
Its retry needs no lookup.
Expected: the id is closed, and the next one commits, once. CONTROL=1 leaves out the first try.
"""

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg

CACHE: dict[str, int] = {}


def work(db: Db) -> None:
    [(sale,)] = db.execute("INSERT INTO sales DEFAULT VALUES RETURNING k")
    if not CACHE:
        [(CACHE["item"],)] = db.execute("SELECT k FROM items")
    for item in [CACHE["item"]] * 2:
        try:
            with db.transaction():
                db.execute("INSERT INTO lines VALUES (%s, %s, 1)", [sale, item])
        except psycopg.errors.UniqueViolation:
            db.execute("UPDATE lines SET n = n + 1 WHERE sale = %s", [sale])


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE sales (k SERIAL PRIMARY KEY)")
        other.execute("CREATE TABLE items (k INT); INSERT INTO items VALUES (7)")
        other.execute("CREATE TABLE lines (sale INT, item INT, n INT, PRIMARY KEY (sale, item))")
        saved = "SELECT k = sale, item, n FROM sales FULL JOIN lines ON k = sale"
        request = Request(c, by_psycopg(c, work), saved)
        request.leave_unfinished()
        CACHE.setdefault("item", 7)
        return request.finish([(True, 7, 2)])


run(check)
