"""An error quotes a row that a view does not show, if the view only groups or limits.

Steps: each view casts every result to a number, and Bob's is none. A role that may read only the views asks each.
Expected: no error that quotes Bob's result. CONTROL=1 gives Bob a number.
"""

import os

import psycopg
from rig import Cluster, run

RESULT = "7" if os.environ.get("CONTROL") == "1" else "HIV-1 REACTIVE"
VIEWS = [
    "SELECT avg(result::numeric) FROM labs",
    "SELECT ward, max(result::numeric) FROM labs GROUP BY ward",
    "SELECT count(*) FROM labs GROUP BY result::numeric",
    "SELECT count(*) FILTER (WHERE result::numeric > 3) FROM labs",
    "SELECT id FROM labs ORDER BY result::numeric LIMIT 1",
    "SELECT result::numeric FROM labs ORDER BY ward DESC LIMIT 1",
    "SELECT result::numeric FROM labs OFFSET 2",
    "SELECT DISTINCT ON (ward) id FROM labs ORDER BY ward, result::numeric",
    "SELECT DISTINCT result::numeric > 3 FROM labs",
    "SELECT 1.0 AS n EXCEPT SELECT result::numeric FROM labs",
    "SELECT 1.0 AS n INTERSECT SELECT result::numeric FROM labs",
    "SELECT sum(n) FROM numbers",
    "SELECT n FROM numbers OFFSET 2",
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute(f"""
            CREATE ROLE reader LOGIN PASSWORD 'pw';
            CREATE TABLE labs (id int PRIMARY KEY, ward int, result text);
            INSERT INTO labs VALUES (1, 1, '2.5'), (2, 1, '{RESULT}'), (3, 2, '4');
            CREATE VIEW numbers AS SELECT result::numeric AS n FROM labs""")
        wrong = []
        with c.connect(user="reader", password="pw") as reader:
            for number, sql in enumerate(VIEWS):
                admin.execute(
                    f"CREATE VIEW v{number} AS {sql}; GRANT SELECT ON v{number} TO reader"
                )
                try:
                    reader.execute(f"SELECT * FROM v{number}")
                except psycopg.DataError as error:
                    wrong += [f"{sql}: {error}"] * ("REACTIVE" in str(error))
        return wrong


run(check)
