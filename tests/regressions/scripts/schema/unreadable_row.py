"""A value is confirmed as saved, and can then never be read or deleted.

Steps: store what json_agg, json_build_array or ARRAY(...) has built, well within the row limit of 16 MiB. Or
widen DATE to TIMESTAMP while a version, live or long corrected, has a mistyped year above 294276.

Expected: the write or the ALTER is refused, or the table and its history stay readable. PostgreSQL stores and
reads the three values, and refuses the ALTER for a live row.
Got: success. Then SELECT *, history() and DELETE all fail with 54000 or 22008.
"""

import psycopg
from rig import Cluster, run

NESTED = "(repeat('[', 200) || repeat(']', 200))::json"
CASES = [
    (
        "json",
        "INSERT INTO t SELECT 2, json_agg(json_build_array(g % 9, 1, 2)) FROM generate_series(1, 600000) g",
    ),
    ("json", f"INSERT INTO t VALUES (2, json_build_array({NESTED}))"),
    (
        "boolean[]",
        "INSERT INTO t VALUES (2, ARRAY(SELECT g % 2 = 0 FROM generate_series(1, 3000000) g))",
    ),
    ("date", "INSERT INTO t VALUES (2, '2026033-01-05'); ALTER TABLE t ALTER v TYPE timestamp"),
    (
        "date",
        "INSERT INTO t VALUES (2, '2026033-01-05'); COMMIT; UPDATE t SET v = '2026-01-05'; COMMIT;"
        "ALTER TABLE t ALTER v TYPE timestamp",
    ),
]
USES = ["SELECT count(v) FROM t", "SELECT count(v) FROM history('t')", "DELETE FROM t WHERE id = 2"]


def failure(db: psycopg.Connection, statement: str) -> str | None:
    try:
        db.execute(statement, prepare=False)
    except psycopg.Error as error:
        return f"`{statement}` gives {error.sqlstate}"
    return None


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        db = c.connect()
        for column, write in CASES:
            db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v {column})")
            db.execute("INSERT INTO t VALUES (1, NULL)")
            if failure(db, write) is None and (
                failed := [f for use in USES if (f := failure(db, use))]
            ):
                wrong.append(f"`{write}` succeeded, and then {', '.join(failed)}")
    return wrong


run(check)
