"""One call of gen_random_uuid() gives one value, however often its expression or its query uses it.

Promise: P207, queries follow PostgreSQL 15.
Steps: CREATE TABLE AS stores a query in which a drawn value is an operand of CASE, NULLIF or a comparison of rows,
  a key of a sort, or the input of a window.
Expected: each test holds for the stored rows, whichever values were drawn.
Got: each use drew its own value. So a CASE with a branch for every value took none.
CONTROL=1 uses a hash of the row's id.
"""

import os

from rig import Cluster, run

DRAW = "md5(id::text)" if os.environ.get("CONTROL") == "1" else "gen_random_uuid()::text"
COIN = f"({DRAW} < '8')"
CASES = {
    f"SELECT CASE {COIN} WHEN true THEN 1 WHEN false THEN 2 END a FROM t": "count(a) = 1000",
    f"SELECT nullif({COIN}, true) a FROM t": "NOT bool_or(a)",
    f"SELECT a FROM t, nullif({COIN} AND id > 0, true) a": "NOT bool_or(a)",
    f"SELECT ({COIN}, 1) > (false, 0) a FROM t": "bool_and(a)",
    f"SELECT {DRAW} a FROM t ORDER BY {DRAW} LIMIT 5": "max(a) < '2'",
    f"SELECT {DRAW} b, {DRAW} a FROM t ORDER BY 2 LIMIT 5": "max(a) < '2'",
    f"SELECT DISTINCT {DRAW} a FROM t ORDER BY 1 LIMIT 5": "max(a) < '2'",
    f"SELECT {DRAW} || count(*) a FROM t GROUP BY id ORDER BY a LIMIT 5": "max(a) < '2'",
    f"SELECT {COIN} a, count(*) n FROM t GROUP BY 1 ORDER BY 1": "count(DISTINCT a) = 2 AND sum(n) = 1000",
    f"SELECT DISTINCT ON (a) left({DRAW}, 1) a FROM t ORDER BY a": "count(DISTINCT a) = count(*)",
    f"SELECT id FROM t ORDER BY {COIN} FETCH FIRST ROW WITH TIES": "count(*) > 300",
    f"SELECT first_value({DRAW}) OVER (ORDER BY id) a FROM t": "count(DISTINCT a) = 1",
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)"
        )
        for query, test in CASES.items():
            db.execute(f"DROP TABLE IF EXISTS drawn; CREATE TABLE drawn AS {query}")
            if db.execute(f"SELECT {test} FROM drawn").fetchall() != [(True,)]:
                wrong.append(f"expected {test} of {query}")
    return wrong


run(check)
