"""One statement at one position gives rows on one projection, and an error on another.

Steps: a prescription's code is text, and 'n/a' in one row that has no fill. Join fills to prescriptions on the
id and on `code::int`, AS OF one position, for ranges of fills of many sizes. Ask two projections, of which one
has replayed the log onto a new disk, so that its files, and so its estimates, differ. Ask the first twice.
Expected: the same bytes from both (promise 2, and the brief's "byte-identical answers from any replica").
Got: for some ranges, a count from one and 22P02 from the other. A hash join computes its key for rows that a
lookup never meets. docs/sql.md admits this, under "A plan can decide whether a statement fails".
"""

import shutil
import time

import psycopg
from rig import Cluster, run

ROWS = 20_000
RANGES = range(100, ROWS // 4, 50)
QUERY = """
SELECT count(*) FROM fill AS OF POSITION {position} f
JOIN rx ON rx.id = f.rx AND rx.code::int = f.code WHERE f.id <= {last}
"""


def outcome(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql.encode()).fetchall()
    except psycopg.DatabaseError as error:
        return error.sqlstate


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect() as first:
        first.execute("CREATE TABLE rx (id INT PRIMARY KEY, code TEXT)")
        first.execute("CREATE TABLE fill (id INT PRIMARY KEY, rx INT, code INT)")
        first.execute("INSERT INTO rx SELECT n, n::text FROM generate_series(1, %s) n", [ROWS])
        first.execute("INSERT INTO fill SELECT id, id, id FROM rx WHERE id <> 5")
        [(position,)] = first.execute("UPDATE rx SET code = 'n/a' WHERE id = 5 RETURNING _position")

        def ask(db: psycopg.Connection) -> list[object]:
            return [outcome(db, QUERY.format(position=position, last=last)) for last in RANGES]

        time.sleep(2)
        answers = {"proj1 at first": ask(first)}
        # Later versions get a file of their own on proj1. A replay puts them with the earlier ones.
        for _ in range(3):
            first.execute("UPDATE fill SET code = code + 1")
        c.kill("proj2")
        shutil.rmtree(c.dir / "proj2")
        c.start("proj2")
        c.settle()
        time.sleep(2)
        answers["proj1"], answers["proj2"] = ask(first), ask(c.connect("proj2"))
        by_range = [dict(zip(answers, outcomes)) for outcomes in zip(*answers.values())]
        differing = [
            (last, got)
            for last, got in zip(RANGES, by_range)
            if len(set(map(str, got.values()))) > 1
        ]
        return [f"fills up to {last}: {got}" for last, got in differing]


run(check)
