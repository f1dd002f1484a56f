"""A WITH query that groups by an outer query's column has new groups for each outer row.

Steps: in a LATERAL subquery, count each drug's fills under the shop's number, and keep the commonest drug.
Expected: each shop with its own number, and not with the first shop's.

CONTROL=1 groups by an expression of that column instead.
"""

import os

from rig import Cluster, run

KEY = "shop.number + 0" if os.environ.get("CONTROL") == "1" else "shop.number"
WITH = f"WITH g AS (SELECT {KEY} AS of_shop, drug, count(*) n FROM fill GROUP BY 1, 2)"
COMMONEST = f"({WITH} SELECT of_shop FROM g WHERE n = (SELECT max(n) FROM g))"
QUERIES = [
    f"SELECT number, of_shop FROM shop, LATERAL {COMMONEST} c ORDER BY id",
    f"SELECT {COMMONEST}, number FROM shop ORDER BY id",
    f"SELECT number, ({WITH} SELECT max(y.of_shop) FROM g x, g y) FROM shop ORDER BY id",
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE shop (id INT PRIMARY KEY, number INT)")
        db.execute("CREATE TABLE fill (id INT PRIMARY KEY, drug TEXT)")
        db.execute("INSERT INTO shop VALUES (1, 10), (2, 20), (3, NULL)")
        db.execute("INSERT INTO fill VALUES (1, 'a'), (2, 'a'), (3, 'b')")
        answers = {sql: db.execute(sql.encode()).fetchall() for sql in QUERIES}
        expected = [(10, 10), (20, 20), (None, None)]
        return [f"{rows} from {sql}" for sql, rows in answers.items() if rows != expected]


run(check)
