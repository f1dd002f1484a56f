"""A check or view of 0.3.0 that computes with NULLIF of a date stops binding, or changes its type, at the upgrade.

Steps: under 0.3.0, store a check and three views with NULLIF(date, timestamp). Upgrade. Write, read, drop an unused column.
Expected: as before. Got: the table takes no row, views fail or leave their declared types, and CASCADE drops views
that never used the column.

CONTROL=1 writes the placeholder as a DATE and casts the result.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

ENDS = "nullif(ends, TIMESTAMP '9999-12-31')"
if os.environ.get("CONTROL") == "1":
    ENDS = "nullif(ends, DATE '9999-12-31')::timestamp"
VIEWS = {
    "lasts": f"{ENDS} - starts",
    "is_long": f"{ENDS} - starts > INTERVAL '1 day'",
    "months": f"date_trunc('month', {ENDS})",
}
WORK = [f"SELECT x::text, pg_typeof(x)::text FROM {view}" for view in VIEWS] + [
    "INSERT INTO checked VALUES ('2026-03-01', '2026-03-03') RETURNING 1",
    "ALTER TABLE rx ADD spare int; ALTER TABLE rx DROP spare CASCADE",
    "SELECT viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 1",
]


def answers(c: Cluster) -> list[object]:
    found: list[object] = []
    with c.connect() as db:
        for sql in WORK:
            try:
                cursor = db.execute(sql.encode())
                found.append(cursor.description and cursor.fetchall())
            except psycopg.Error as error:
                found.append(f"{error.sqlstate} {error.diag.message_primary}")
    return found


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute(
            "CREATE TABLE rx (starts date, ends date); INSERT INTO rx VALUES ('2026-03-01', '2026-03-03')"
        )
        db.execute(
            f"CREATE TABLE checked (starts date, ends date, CHECK ({ENDS} - starts < INTERVAL '90 days'))"
        )
        for name, value in VIEWS.items():
            db.execute(f"CREATE VIEW {name} AS SELECT {value} AS x FROM rx")
    before = answers(c)
    return before


def check() -> list[str]:
    with Stored("0.3.0", make) as c:
        before = c.made
        return [f"{sql}: {a} became {b}" for sql, a, b in zip(WORK, before, answers(c)) if a != b]


run(check)
