"""After the repeat of one prepared write, its connection refuses that statement for as long as it has no id.

Expected: later, unrelated writes succeed, as in 0.3.0. Got: 55000 each time, even inside BEGIN.
CONTROL=1 leaves out the first try, so there is no repeat.
"""

import os

import psycopg
from rig import Cluster, run

ADD = "INSERT INTO t VALUES (%s)"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as first, c.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        for session in [db] if os.environ.get("CONTROL") == "1" else [first, db]:
            session.execute("SET daybook.request_id = 'r'")
            session.execute(ADD, [1])
        for key in (2, 3, 4):
            try:
                with db.transaction():
                    db.execute(ADD, [key])
            except psycopg.Error as error:
                wrong.append(f"BEGIN; insert of {key}; COMMIT got {error.sqlstate}")
    return wrong


run(check)
