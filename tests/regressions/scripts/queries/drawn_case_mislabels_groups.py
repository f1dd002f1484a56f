"""GROUP BY of a CASE, NULLIF, IN or BETWEEN over a drawn value saves counts under the wrong labels.

Promise: P207, queries follow PostgreSQL 15. 0.5.0 passes.
Steps: split 2,000 rows at random, one in sixteen for audit, and save each arm's count. The CASE is
  written out in both the select list and GROUP BY.
Expected: one row for 'audit' with about 125, and one for 'skip' with the rest.
Got: each group's label is drawn anew, so mostly two rows for 'skip'. The same kind of expression
  gets 42803 if it reads a column, and 42P10 in SELECT DISTINCT ... ORDER BY. ORDER BY of an aggregate
  that draws no longer sorts by the equal output.
CONTROL=1 names the key by its number.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ARM = "CASE left(gen_random_uuid()::text, 1) WHEN '0' THEN 'audit' ELSE 'skip' END"
BY_SHOP = ARM.replace("'audit'", "shop")


def key(expression: str) -> str:
    return "1" if CONTROL else expression


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id INT PRIMARY KEY, shop TEXT);
                      CREATE TABLE arms (arm TEXT, n INT);
                      INSERT INTO rx SELECT i, 'north' FROM generate_series(1, 2000) i""")
        counts = f"SELECT {ARM}, count(*) FROM rx GROUP BY {key(ARM)}"
        for _ in range(10):
            got = sorted(db.execute(f"INSERT INTO arms {counts} RETURNING n, arm"))
            if [arm for _, arm in got] != ["audit", "skip"]:
                wrong.append(f"expected a small 'audit' and a large 'skip', saved {got}")
                break
        for query in (
            f"SELECT {BY_SHOP}, count(*) FROM rx GROUP BY {key(BY_SHOP)}",
            f"SELECT DISTINCT {ARM}, 0 FROM rx ORDER BY {key(ARM)}",
        ):
            try:
                db.execute(f"INSERT INTO arms {query}")
            except psycopg.ProgrammingError as error:
                wrong.append(f"{query}: expected success, got {error.sqlstate}")
        least = "min(gen_random_uuid()::text)"
        query = f"SELECT {least} FROM rx GROUP BY id ORDER BY {key(least)} LIMIT 20"
        (last,) = max(db.execute(f"INSERT INTO arms {query} RETURNING arm"))
        if last > "2":
            wrong.append(f"expected the least 20 of 2,000 values, saved {last}")
    return wrong


run(check)
