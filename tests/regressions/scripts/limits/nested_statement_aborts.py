"""A statement of 6 KB aborts the projection, from a role that has no privilege.

Steps: log in as a new role, and send the word EXPLAIN 800 times and then SELECT 1. The same for other
statements that the parser nests without brackets.
Expected: an error (54000 or 42601), and other sessions carry on.
Got: "thread 'network' has overflowed its stack", SIGABRT, and every session of the projection is lost.
A client that retries on the next host takes down each projection in turn.
"""

import time

import psycopg
from rig import Cluster, run

CASES = {"EXPLAIN ": 800, "DESCRIBE ": 1200, "IF true THEN ": 1000, "WHILE true ": 1000}


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        c.connect().execute("CREATE ROLE visitor LOGIN PASSWORD 'visitor'")
        for words, times in CASES.items():
            try:
                c.connect(user="visitor", password="visitor").execute(words * times + "SELECT 1")
            except psycopg.Error as error:
                if error.sqlstate:
                    continue
            time.sleep(1)
            if not c.alive("proj1"):
                wrong.append(
                    f"{words!r} x {times}: expected an error, got exit {c.processes['proj1'].returncode}"
                )
                c.start("proj1")
                c.settle()
    return wrong


run(check)
