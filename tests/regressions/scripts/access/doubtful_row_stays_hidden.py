"""A row on which a view's condition fails gives its values to none of the reader's expressions (P81).

Steps: a view shows the rows whose `ward::int` is 1, and one row's ward is no number. A role with SELECT on the view alone
casts that row's secret, or passes it to `pg_sleep`, in each part of a query.
Expected: 22P02 at once, without the secret. It guards S55's fix, which lets such a row go on. CONTROL=1 asks the first query alone.
"""

import os

import psycopg
from rig import Cluster, run

SCHEMA = """CREATE ROLE reader LOGIN PASSWORD 'pw'; CREATE TABLE labs (id INT PRIMARY KEY, ward TEXT, result TEXT);
INSERT INTO labs VALUES (1, '1', '0'), (2, 'SECRET', 'SECRET'), (3, '1', '0');
CREATE VIEW shown AS SELECT id, result FROM labs WHERE ward::int = 1; GRANT SELECT ON shown TO reader"""
PROBES = ["result::int", "length(pg_sleep(CASE result WHEN 'SECRET' THEN 600 ELSE 0 END)::text)"]
FORMS = [
    "SELECT @ FROM shown",
    "SELECT id FROM shown WHERE @ > 0",
    "SELECT id FROM shown ORDER BY @",
    "SELECT sum(@) FROM shown",
    "SELECT sum(@) FROM shown GROUP BY id",
    "SELECT DISTINCT @ FROM shown",
    "SELECT lead(@) OVER (ORDER BY id) FROM shown",
    "SELECT @ FROM shown UNION ALL SELECT 1",
    "SELECT n FROM shown, generate_series(0, @) n",
    "SELECT n FROM generate_series(0, 2) n JOIN shown ON n = @",
    "SELECT n FROM generate_series(0, 2) n LEFT JOIN shown ON n = @",
    "SELECT id FROM shown WHERE EXISTS (SELECT FROM generate_series(0, 2) n WHERE n = @)",
]


def check() -> list[str]:
    queries = [form.replace("@", probe) for form in FORMS for probe in PROBES]
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        reader = c.connect(user="reader", password="pw")
        reader.execute("SET statement_timeout = '20s'")
        for query in queries[: 1 if os.environ.get("CONTROL") == "1" else None]:
            try:
                wrong.append(f"{query} gave {reader.execute(query).fetchall()}")
            except psycopg.DatabaseError as error:
                if error.sqlstate != "22P02" or "SECRET" in str(error):
                    wrong.append(f"{query} got {error.sqlstate} {error}")
    return wrong


run(check)
