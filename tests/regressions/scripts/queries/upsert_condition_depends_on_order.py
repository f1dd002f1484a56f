"""The order of conditions decides whether an upsert's WHERE fails (docs/sql.md: "Their order does not matter").

Steps: `ON CONFLICT DO UPDATE ... WHERE code::int > 0 AND code ~ '^[0-9]+$'` meets a row whose code is a word. So does a FILTER.
Expected: the row is left out, as by an UPDATE's WHERE. Got: 22P02. CONTROL=1 writes the guard first.
"""

import os

import psycopg
from rig import Cluster, run

TESTS = ["rx.code::int > 0", "rx.code ~ '^[0-9]+$'"]
WHERE = "WHERE " + " AND ".join(TESTS[:: -1 if os.environ.get("CONTROL") == "1" else 1])


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, code text); INSERT INTO rx VALUES (1, 'word')"
        )
        for sql in (
            f"UPDATE rx SET code = '2' {WHERE}",
            f"INSERT INTO rx VALUES (1) ON CONFLICT (id) DO UPDATE SET code = '2' {WHERE}",
            f"SELECT count(*) FILTER ({WHERE}) FROM rx",
        ):
            try:
                db.execute(sql)
            except psycopg.DataError as error:
                wrong.append(f"{sql} got {error.sqlstate}")
    return wrong


run(check)
