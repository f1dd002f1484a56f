"""The change feed cannot tell some different values apart, so a copy kept from it has another value than the table.

Steps: insert a row with the first value of each case, delete it, and insert it with the second. Read the feed.
Expected: the two inserts differ, in `new` or in some other column, as the two values do for diff(). A refusal is right too.
Got: the same row twice. JSON's null is given as SQL's NULL, which a NOT NULL copy cannot hold, and a JSON column, which
is "kept as written", loses the first of two members with one name.
"""

import psycopg
from rig import Cluster, run

CASES = [
    ("JSONB", "NULL", "'null'"),
    ("JSON", """'{"code": "A1", "code": "B2"}'""", """'{"code": "C3", "code": "B2"}'"""),
]


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        for number, (kind, one, other) in enumerate(CASES):
            db.execute(f"CREATE TABLE t{number} (id INT PRIMARY KEY, v {kind})")
            start = int(db.info.parameter_status("daybook.position") or "")
            for value in (one, other):
                db.execute(f"INSERT INTO t{number} VALUES (1, {value})")
                db.execute(f"DELETE FROM t{number}")
            try:
                feed = db.execute(
                    f"SELECT * FROM daybook.changes({start}, 't{number}') WHERE op = 'insert'"
                )
            except psycopg.NotSupportedError:
                continue
            # All but the position and the time.
            first, second = (row[2:] for row in feed)
            if first == second:
                wrong.append(f"{kind} {one} and {other} are both given as {first[-1]}")
        return wrong


run(check)
