"""On a quiet cluster, a new connection that reads `daybook.reads` and then writes always gets 40001, from its own records.

Steps: five times: connect; BEGIN; list the reads; save a note; COMMIT. Nobody else is connected.
CONTROL=1 waits half a second after the login.
Expected: it commits, as in 0.3.0. host/mod.rs: "Later reads, its own among them, come after the transaction."
"""

import os
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        with c.connect() as db:
            db.execute("CREATE TABLE reviews (id serial PRIMARY KEY, reads int)")
        wrong = []
        for n in range(5):
            time.sleep(0.5)
            with c.connect() as db:
                time.sleep(0.5 if CONTROL else 0)
                try:
                    with db.transaction():
                        [(reads,)] = db.execute(
                            "SELECT count(*) FROM daybook.reads WHERE kind = 'read'"
                        )
                        db.execute("INSERT INTO reviews (reads) VALUES (%s)", [reads])
                except psycopg.DatabaseError as error:
                    wrong.append(f"review {n} got {error.sqlstate}")
        return wrong


run(check)
