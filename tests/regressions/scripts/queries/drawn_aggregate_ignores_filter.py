"""An aggregate's argument fails on a row that its FILTER leaves out (P207; from the fix of drawn_aggregate_order_draws_again).

`string_agg(x, ',' ORDER BY x) FILTER (WHERE n <> 0)`, where x is `gen_random_uuid()::text || 10 / n`.
Expected: a row. Got: 22012, division by zero.
CONTROL=1 orders by `n`.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
VALUE = "gen_random_uuid()::text || 10 / n"
KEY = "n" if CONTROL else VALUE


def ask(db: psycopg.Connection, sql: str) -> object:
    """The last rows that `sql` gives, or its error."""
    try:
        cursor, rows = db.execute(sql, prepare=False), None
        while True:
            rows = cursor.fetchall() if cursor.description else rows
            if not cursor.nextset():
                return rows
    except psycopg.DatabaseError as error:
        return f"{error.sqlstate}: {error.diag.message_primary}"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE t (v text); CREATE TABLE s (n int); INSERT INTO s VALUES (0), (1), (2)"
        )
        got = ask(
            db,
            f"INSERT INTO t SELECT string_agg({VALUE}, ',' ORDER BY {KEY}) FILTER (WHERE n <> 0) FROM s",
        )
        wrong = [f"expected a row to be saved, got {got}"] * (got is not None)
        for test in [
            "n <> 0",
            "n <> 0 AND gen_random_uuid()::text < '8'",
            "n IN (SELECT generate_series(1, 50))",
        ]:
            got = ask(
                db,
                f"""INSERT INTO t SELECT array_to_string(array_agg({VALUE} ORDER BY {KEY})
                FILTER (WHERE {test}), ',', 'lost') FROM generate_series(0, 200) n RETURNING v""",
            )
            items = got[0][0].split(",") if isinstance(got, list) else ["lost"]
            if "lost" in items or not (CONTROL or items == sorted(items)):
                wrong.append(f"with {test}, expected sorted values, got {got}")
        return wrong


run(check)
