"""A lookup AS OF a position uses the projection's wall clock if it asks for the time in another spelling.

Steps: look one row up by its key AS OF a position, with `now()` and with other ways to say the same. Ask twice.
Expected: the time of the position read, each time ("so that it is the same everywhere", docs/transactions.md), or a refusal.
Got: the present time, which differs at each call. Whether a statement uses the clock is guessed from its words.
"""

import time

import psycopg
from rig import Cluster, run

SPELLINGS = [
    '"now"()',
    'pg_catalog."now"()',
    "$$now$$::timestamptz",
    "('{now}'::timestamptz[])[1]",
    "due::timestamptz",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, due text)")
        db.execute("INSERT INTO rx VALUES (1, 'now')")
        position, then = db.execute("SELECT _position, _time FROM rx").fetchall()[0]
        time.sleep(1)
        for spelling in ["now()", *SPELLINGS]:
            question = f"SELECT {spelling} FROM rx AS OF POSITION {position} WHERE id = 1"
            try:
                got = [db.execute(question).fetchall()[0][0] for _ in range(2)]
            except psycopg.DatabaseError:
                continue
            if got != [then, then]:
                wrong.append(f"{question}: expected {then} twice, got {got[0]} and {got[1]}")
    return wrong


run(check)
