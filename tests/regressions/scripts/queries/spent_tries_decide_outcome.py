"""An index decides whether a query fails, once a plan has spent its tries on failed keys (W188, P25).

Steps: of 3,000 prescriptions only the first has a number for its code. A subquery joins them to fills by `code::int`,
and the outer query wants only that first one. Ask with and without an index that finds it.
Expected: that row with the index. Without it, the same row, or 54000 with the cast's error as its detail, and never
that error as the answer. CONTROL=1 has 300 rows, which need no refusal.
"""

import os

import psycopg
from rig import Cluster, run

ROWS = 300 if os.environ.get("CONTROL") == "1" else 3000
QUERY = """SELECT j.id, j.fills FROM wanted JOIN (SELECT rx.id, count(*) AS fills FROM rx
    JOIN fill ON fill.id = code::int GROUP BY rx.id) j USING (id) WHERE tag = 1 AND note || '' = 'x'"""


def outcome(db: psycopg.Connection) -> object:
    try:
        return db.execute(QUERY).fetchall()
    except psycopg.DataError as error:
        return error.sqlstate
    except psycopg.errors.ProgramLimitExceeded as error:
        return error.diag.message_detail


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE TABLE rx (id INT PRIMARY KEY, code TEXT); CREATE TABLE fill (id INT PRIMARY KEY);
            CREATE TABLE wanted (n INT PRIMARY KEY, id INT, tag INT, note TEXT);
            INSERT INTO rx SELECT n, CASE WHEN n = 1 THEN '1' ELSE 'w' END FROM generate_series(1, {ROWS}) n;
            INSERT INTO fill SELECT id FROM rx;
            INSERT INTO wanted SELECT n, n, n, 'x' FROM generate_series(1, 100000) n""")
        before = outcome(db)
        db.execute("CREATE UNIQUE INDEX ON wanted (tag)")
        after = outcome(db)
        is_refused = (
            ROWS > 300 and before == "invalid input syntax for type integer (SQLSTATE 22P02)"
        )
        is_right = after == [(1, 1)] and (before == after or is_refused)
        return [] if is_right else [f"without the index it gave {before}, and with it {after}"]


run(check)
