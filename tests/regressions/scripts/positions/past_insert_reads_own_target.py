"""An INSERT from the past that guards against duplicates inserts them, since the guard reads its target in the past too.

Steps: three fills at position p. Copy them to a case file with `WHERE NOT EXISTS`, `NOT IN` or `EXCEPT` on the case file,
so that the job can run twice. Run it twice. Then ask which fills of p have changed since, by a join with the feed.
Expected: 3 rows, and the changed fill. Or 0A000, which the same statements get if the table with AS OF is the target, or
with history() in place of the feed.
Got: 6 rows, and no changed fill.
CONTROL=1 leaves the clause out.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"

GUARDS = [
    "WHERE NOT EXISTS (SELECT 1 FROM {t} e WHERE e.id = f.id)",
    "WHERE id NOT IN (SELECT id FROM {t})",
    "EXCEPT SELECT * FROM {t}",
]


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        db.execute("CREATE TABLE fill (id INT PRIMARY KEY, quantity INT)")
        for n in range(len(GUARDS)):
            db.execute(f"CREATE TABLE case{n} (id INT, quantity INT)")
        db.execute("INSERT INTO fill VALUES (1, 30), (2, 10), (3, 5)")
        p = db.info.parameter_status("daybook.position")
        clause = "" if CONTROL else f"AS OF POSITION {p}"
        for n, guard in enumerate(GUARDS):
            statement = f"INSERT INTO case{n} SELECT * FROM fill {clause} f " + guard.format(
                t=f"case{n}"
            )
            try:
                db.execute(statement)
                db.execute(statement)
                expected = 3
            except psycopg.NotSupportedError:
                expected = 3 if CONTROL else 0
            [(got,)] = db.execute(f"SELECT count(*) FROM case{n}")
            if got != expected:
                wrong.append(f"twice {statement}: expected 3 rows or a refusal, got {got}")
        db.execute("UPDATE fill SET quantity = 300 WHERE id = 1")
        query = f"SELECT f.id FROM fill {clause} f JOIN daybook.changes({p}, 'fill') c ON (c.new ->> 'id')::int = f.id"
        try:
            if (changed := db.execute(query).fetchall()) != [(1,)]:
                wrong.append(f"{query}: expected [(1,)] or a refusal, got {changed}")
        except psycopg.NotSupportedError:
            assert not CONTROL
        return wrong


run(check)
