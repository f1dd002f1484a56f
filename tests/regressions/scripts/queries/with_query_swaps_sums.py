"""A grouped WITH query that is used twice gives other groups' and other columns' totals, or XX000.

Promise: P207, queries follow PostgreSQL 15. docs/sql.md: "A WITH query may run again at each use, with the same rows."
Steps: `base` is shared (MATERIALIZED, or it uses another WITH query twice), and shows one column under two names.
  `totals` sums both names, or groups by both. The statement uses `totals` twice.
Expected: each use has the rows that `totals` has alone, which are PostgreSQL's.
Got: a grand total of 770 for 2600. Shop 2 is given shop 1's cost as its quantity, with no error,
  and CREATE TABLE AS stores that. If the uses run in the other order, the query panics (XX000).
CONTROL=1 leaves `base` unshared.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
COLUMNS = "shop, shop AS payer, qty AS ordered, qty AS given, cost"
BASES = {
    "materialized": f"base AS {'' if CONTROL else 'MATERIALIZED'} (SELECT {COLUMNS} FROM fills)",
    "plain": f"f AS (SELECT * FROM fills), base AS (SELECT {COLUMNS} FROM f "
    f"WHERE qty >= (SELECT min(qty) FROM {'fills' if CONTROL else 'f'}))",
}
TOTALS = {
    "sums": (
        "SELECT shop, sum(ordered) a, sum(given) b, sum(cost) c FROM base GROUP BY shop",
        [(1, 30, 30, 1100), (2, 40, 40, 700), (3, 50, 50, 800)],
    ),
    "keys": (
        "SELECT shop, payer, cost, count(*) FROM base GROUP BY shop, payer, cost",
        [(1, 1, 500, 1), (1, 1, 600, 1), (2, 2, 700, 1), (3, 3, 800, 1)],
    ),
}
USES = {
    "later use first": ", again AS (SELECT * FROM totals) SELECT * FROM totals UNION ALL SELECT * FROM again",
    "first use first": " SELECT * FROM totals UNION ALL SELECT * FROM totals",
}


def answer(db: psycopg.Connection, query: str) -> object:
    try:
        return db.execute(query).fetchall()
    except psycopg.errors.InternalError_ as error:
        return error.sqlstate


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fills (id INT PRIMARY KEY, shop INT, qty INT, cost INT)")
        db.execute(
            "INSERT INTO fills VALUES (1,1,10,500), (2,1,20,600), (3,2,40,700), (4,3,50,800)"
        )
        for base_name, base in BASES.items():
            got = answer(
                db,
                f"WITH {base}, totals AS ({TOTALS['sums'][0]}), grand AS (SELECT sum(c) FROM totals) "
                "SELECT shop, c, grand.sum FROM totals, grand",
            )
            if got != [(1, 1100, 2600), (2, 700, 2600), (3, 800, 2600)]:
                wrong.append(f"{base_name}: expected a grand total of 2600, got {got}")
            for totals_name, (totals, rows) in TOTALS.items():
                for use_name, use in USES.items():
                    query = f"WITH {base}, totals AS ({totals}){use}"
                    for stored in (False, True):
                        try:
                            if stored:
                                db.execute("DROP TABLE IF EXISTS saved")
                                db.execute(f"CREATE TABLE saved AS {query}")
                            got = db.execute("SELECT * FROM saved" if stored else query).fetchall()
                        except psycopg.errors.InternalError_ as error:
                            got = error.sqlstate
                        if got != rows * 2:
                            case = f"{base_name}, {totals_name}, {use_name}{', stored' * stored}"
                            wrong.append(f"{case}: expected {rows} twice, got {got}")
    return wrong


run(check)
