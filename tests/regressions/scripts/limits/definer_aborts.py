"""A role with no grants still aborts a projection with statements nested without brackets (H1).

Steps: send `CREATE DEFINER = user PROCEDURE p AS` 1,000 times, then SELECT 1. The same with TRIGGER.
Expected: an error. Got: a stack overflow, and SIGABRT.
With CONTROL=1 the words `DEFINER = user` are left out.
"""

import os
import time

import psycopg
from rig import Cluster, run

DEFINER = "" if os.environ.get("CONTROL") == "1" else "DEFINER = user "
CASES = [
    f"CREATE {DEFINER}PROCEDURE p AS ",
    f"CREATE {DEFINER}TRIGGER g AFTER INSERT ON t FOR EACH ROW ",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        c.connect().execute("CREATE ROLE visitor LOGIN PASSWORD 'visitor'")
        for words in CASES:
            try:
                c.connect(user="visitor", password="visitor").execute(words * 1000 + "SELECT 1")
            except psycopg.Error as error:
                if error.sqlstate:
                    continue
            time.sleep(1)
            if not c.alive("proj1"):
                wrong.append(
                    f"{words!r} x 1000: expected an error, got exit {c.processes['proj1'].returncode}"
                )
                c.start("proj1")
                c.settle()
    return wrong


run(check)
