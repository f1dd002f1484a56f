"""A lookup by `ref::int`, guarded by a condition on the outer row, scans the whole table for each row that the guard rejects.

CONTROL=1 gives those rows a `ref` that is a number. The answers are the same.
"""

import os
import time

from rig import Cluster, run

OTHER = "-" if os.environ.get("CONTROL") == "1" else "x"
QUERIES = [
    "SELECT count(p.id) FROM event e LEFT JOIN patient p ON e.kind = 1 AND p.id = e.ref::int",
    "SELECT count((SELECT name FROM patient p WHERE e.kind = 1 AND p.id = e.ref::int)) FROM event e",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE patient (id int PRIMARY KEY, name text)")
        db.execute("CREATE TABLE event (id int PRIMARY KEY, kind int, ref text)")
        db.execute("INSERT INTO patient SELECT g, 'n' FROM generate_series(1, 40000) g")
        db.execute(
            f"INSERT INTO event SELECT g, g % 2, CASE g % 2 WHEN 1 THEN '' ELSE '{OTHER}' END || g"
            " FROM generate_series(1, 400) g"
        )
        for query in QUERIES:
            began = time.monotonic()
            assert db.execute(query).fetchall() == [(200,)]
            took = time.monotonic() - began
            print(f"{took:.3f} s: {query}")
            if took > 0.5:
                wrong.append(f"400 lookups took {took:.1f} s: {query}")
    return wrong


run(check)
