"""A cursor WITH HOLD shows its transaction's write, and then that row is written again, or the cursor also reads history.
No position has its rows, so it must report none, in a form that fails as a token. Declared after COMMIT, it has a position.

CONTROL=1 leaves out the second write, and the history.
"""

import os

import psycopg
from rig import Cluster, run

PLAIN = "SELECT n FROM rx"
CASES = [
    (PLAIN, "UPDATE rx SET n = n + 30"),
    ("SELECT n + (SELECT count(*) FROM history('rx')) FROM rx", "SELECT 1"),
]


def is_refused(db: psycopg.Connection, sql: str) -> bool:
    try:
        db.execute(sql)
    except (psycopg.NotSupportedError, psycopg.DataError):
        return True
    return False


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (n int); INSERT INTO rx VALUES (30)")
        for query, later in [(PLAIN, "SELECT 1")] if os.environ.get("CONTROL") == "1" else CASES:
            db.execute("BEGIN; UPDATE rx SET n = n + 30")
            db.execute(f"DECLARE h CURSOR WITH HOLD FOR {query}")
            db.execute(later)
            db.execute("COMMIT")
            got = db.execute("FETCH ALL h").fetchall()
            at = db.info.parameter_status("daybook.position")
            if at == "none":
                for sql in "SHOW daybook.position", f"SET daybook.min_position = '{at}'":
                    wrong += [f"{sql} works for rows of no position"] * (not is_refused(db, sql))
                db.execute(f"CLOSE h; DECLARE h CURSOR WITH HOLD FOR {query}")
                got = db.execute("FETCH ALL h").fetchall()
                at = db.info.parameter_status("daybook.position")
            db.execute(f"CLOSE h; SET daybook.as_of_position = {at}")
            if got != (true := db.execute(query).fetchall()):
                wrong.append(f"FETCH gave {got} and position {at}, where the rows are {true}")
            db.execute("RESET daybook.as_of_position")
    return wrong


run(check)
