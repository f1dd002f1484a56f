"""A lone EXECUTE runs again with its argument, and never gets 40001.

Steps: four clients update one row by EXECUTE, with an argument that reads the position.
Expected: every update commits, with the position that the statement itself saw.
CONTROL=1 has one client.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

CLIENTS = 1 if os.environ.get("CONTROL") == "1" else 4
POSITION = "current_setting('daybook.position')"


def update(c: Cluster) -> set[object]:
    answers: set[object] = set()
    with c.connect() as db:
        db.execute(f"""SET daybook.wait_limit = '1min';
            PREPARE note (text) AS UPDATE t SET n = n + 1, at = $1 RETURNING at = {POSITION}""")
        for _ in range(15):
            try:
                answers.update(db.execute(f"EXECUTE note ({POSITION})", prepare=False))
            except psycopg.Error as error:
                answers.add(error.sqlstate)
    return answers


def check() -> list[str]:
    with Cluster() as c, ThreadPoolExecutor(CLIENTS) as threads:
        c.connect().execute("CREATE TABLE t AS SELECT 0 AS n, '' AS at")
        answers = set().union(*threads.map(update, [c] * CLIENTS))
    return [f"the updates gave {answers}"] * (answers != {(True,)})


run(check)
