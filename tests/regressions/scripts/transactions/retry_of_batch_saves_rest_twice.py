"""A batch that is sent one statement at a time, as by psycopg2's executemany, is saved twice but for its first row.

Steps: with autocommit on, SET a request id and insert ten rows, each by a statement with literals. Do it all again.
Expected: ten rows. Or 55000 at the second row of the first run, and then ten rows from two runs inside BEGIN.
Got: 19 rows, and no error.
CONTROL=1 puts the batch inside BEGIN.
"""

import os
from contextlib import nullcontext

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = [(n,) for n in range(10)]


def is_accepted(c: Cluster, table: str, together: bool) -> bool:
    with c.connect() as db:
        try:
            db.execute(f"SET daybook.request_id = '{table}'")
            with db.transaction() if together else nullcontext():
                for (n,) in ROWS:
                    db.execute(f"INSERT INTO {table} VALUES ({n})")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return False
    return True


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        for table, together in [("one_by_one", CONTROL), ("together", True)]:
            db.execute(f"CREATE TABLE {table} (n INT)")
            accepted = [is_accepted(c, table, together) for _ in range(2)]
            expected = ROWS if together or any(accepted) else ROWS[:1]
            if (got := db.execute(f"SELECT n FROM {table} ORDER BY n").fetchall()) != expected:
                wrong.append(
                    f"{table}, accepted {accepted}: expected {len(expected)} rows, got {len(got)}"
                )
        return wrong


run(check)
