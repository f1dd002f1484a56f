"""A transaction stores a copy of a table and the position that it read, but the copy is of a later position.

P171: a mended write stores and reports what it would have alone at its position.
P9 and P95: a transaction reads one state, and `daybook.position` is where its answers are true.

A copies `fills` to `billed`, and saves the position from `daybook.applied` as the point to go on from, all in one
message. Before A commits, B adds a fill and changes another.
Expected: `billed` equals `fills AS OF` the saved position, so the feed from there has just what the copy lacks.
Got: the copy has B's changes, and the saved position is from before them. The feed gives them a second time.

Then statement by statement, with no pause: A is shown the position, and B only changes a fill.
Expected: 40001, or a copy of that position. Got: COMMIT, and a later copy.

0.4.0 passes. CONTROL=1 adds RETURNING to the copy, so that it runs again and is not mended.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

COPY = "INSERT INTO billed SELECT * FROM fills" + " RETURNING id" * (
    os.environ.get("CONTROL") == "1"
)
SAVE = "INSERT INTO runs SELECT position FROM daybook.applied"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as a, c.connect() as b, ThreadPoolExecutor() as pool:
        a.execute("""CREATE TABLE fills (id INT PRIMARY KEY, amount INT);
                     CREATE TABLE billed (id INT PRIMARY KEY, amount INT);
                     CREATE TABLE runs (upto BIGINT);
                     INSERT INTO fills VALUES (1, 10), (2, 20)""")

        def compare(what: str, position: int) -> None:
            expected = b.execute(f"SELECT * FROM fills AS OF POSITION {position}").fetchall()
            if (got := b.execute("SELECT * FROM billed").fetchall()) != expected:
                wrong.append(
                    f"it {what} position {position}, which has {expected}, but copied {got}"
                )

        # The sleep stands for the time that a large statement takes.
        sent = pool.submit(a.execute, f"{COPY}; {SAVE}; SELECT pg_sleep(1)")
        time.sleep(0.5)
        b.execute("INSERT INTO fills VALUES (3, 30); UPDATE fills SET amount = 11 WHERE id = 1")
        sent.result()
        [(saved,)] = b.execute("SELECT upto FROM runs").fetchall()
        compare("saved", saved)

        a.execute("DELETE FROM billed")
        a.execute("BEGIN")
        [(shown,)] = a.execute("SELECT current_setting('daybook.position')::bigint").fetchall()
        a.execute(COPY)
        b.execute("UPDATE fills SET amount = 22 WHERE id = 2")
        try:
            a.execute("COMMIT")
            compare("was shown", shown)
        except psycopg.errors.SerializationFailure:
            pass
    return wrong


run(check)
