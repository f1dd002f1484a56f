"""One shop's request swallows another's, if the setting that tells them apart is read outside the write itself.

Steps: two shops use one id. Each reads `app.shop` in an argument of EXECUTE, in a query AS OF, or in a query of pg_catalog,
and writes what it read.
Expected: 22023 for the second shop, which is never shown the first one's rows, and is saved under its own id.
Got: success, the first shop's rows, and no write.
CONTROL=1 gives the second shop its own id from the start.
"""

from collections.abc import Callable
from functools import partial

from rig import Cluster, run
from tries import CONTROL, Db, by_psycopg, differs, rows_of

SHOP = "current_setting('app.shop')"


def by_execute(argument: str, db: Db) -> None:
    db.execute("PREPARE add (text) AS INSERT INTO orders VALUES (left($1, 1))")
    db.execute(f"EXECUTE add ({argument})".encode())


def by_query(query: str, db: Db) -> None:
    [(shop,)] = db.execute(query.encode())
    db.execute("INSERT INTO orders VALUES (%s)", [shop])


def in_shop(shop: str, work: Callable[[Db], None], db: Db) -> None:
    db.execute(f"SET LOCAL app.shop = '{shop}'".encode())
    work(db)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE orders (shop TEXT); CREATE TABLE shops (shop TEXT PRIMARY KEY)")
        db.execute(f"CREATE VIEW own AS SELECT shop FROM shops WHERE shop = {SHOP}".encode())
        db.execute("INSERT INTO shops VALUES ('1'), ('2')")
        past, wrong = db.info.parameter_status("daybook.position"), []
        for name, work in {
            "execute": partial(by_execute, SHOP),
            "execute with the clock": partial(by_execute, f"{SHOP} || now()"),
            "past": partial(by_query, f"SELECT shop FROM own AS OF POSITION {past}"),
            "catalog": partial(by_query, f"SELECT {SHOP} FROM pg_class LIMIT 1"),
        }.items():
            first, second = (by_psycopg(c, partial(in_shop, shop, work)) for shop in "12")
            wrong += differs(f"{name}, two tries", [first(name), first(name)], ["COMMIT"] * 2)
            if not CONTROL:
                wrong += differs(f"{name}, another shop", second(name), "22023")
            wrong += differs(f"{name}, its own id", second(f"{name} 2"), "COMMIT")
            saved = rows_of(c, "SELECT shop FROM orders ORDER BY 1")
            wrong += differs(f"{name}, saved", saved, [("1",), ("2",)])
            db.execute("DELETE FROM orders")
        return wrong


run(check)
