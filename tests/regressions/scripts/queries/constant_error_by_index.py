"""An index decides whether an expression that fails for every row is reached.

Steps: no row is held. Ask for the held rows whose dose is 1 / 0, before and after indexing the dose.
Expected: one outcome.
Got: no rows, and then 22012.
"""

import psycopg
from rig import Cluster, run

QUERY = "SELECT id FROM fill WHERE status = 'held' AND dose = 1 / 0"


def outcome(db: psycopg.Connection) -> object:
    try:
        return db.execute(QUERY).fetchall()
    except psycopg.DataError as error:
        return error.sqlstate


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fill (id int PRIMARY KEY, status text, dose int)")
        db.execute("INSERT INTO fill SELECT n, 'done', n FROM generate_series(1, 5000) n")
        before = outcome(db)
        db.execute("CREATE INDEX ON fill (dose)")
        after = outcome(db)
        return [f"{before} without the index, and {after} with it"] * (before != after)


run(check)
