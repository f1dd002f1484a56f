"""A long write that has lost to a change of schema holds up the commits of other tables' writers, for seconds.

Steps: a clerk opens a transaction and inserts a row. A job begins an INSERT of 2.5 s into a table of its own. An
admin runs one GRANT, and later another, while the job runs again. Then the clerk commits, with a wait limit of 1 s.
CONTROL=1 leaves out the job.
Expected: the clerk commits at once. "Long work never holds up other writers" (P58); only changes of schema wait for it.
Got: the clerk claims the schema too, behind the second GRANT, which waits for the job.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        admin, job = c.connect(), c.connect()
        admin.execute("""CREATE TABLE fill (id int PRIMARY KEY); CREATE TABLE report (id int PRIMARY KEY, body text);
            CREATE TABLE other (id int PRIMARY KEY); CREATE ROLE a; CREATE ROLE b""")
        clerks = {
            limit: c.connect(options=f"-c daybook.wait_limit={limit}") for limit in ("1s", "5s")
        }

        def commit(limit: str) -> None:
            began, outcome = time.monotonic(), "committed"
            try:
                clerks[limit].execute("COMMIT")
            except psycopg.Error as error:
                outcome = f"got {error.sqlstate} ({error})"
            line = f"with a limit of {limit}, the clerk {outcome} after {time.monotonic() - began:.2f} s"
            (wrong.append if time.monotonic() > began + 0.8 else print)(line)

        def later(seconds: float, work, *args: object) -> threading.Timer:
            timer = threading.Timer(seconds, work, args)
            timer.start()
            return timer

        long = "SELECT 1" if CONTROL else "INSERT INTO report SELECT 1, pg_sleep(2.5)::text"
        timers = [
            later(0, job.execute, long),
            *(
                later(0.7, it.execute, f"BEGIN; INSERT INTO fill VALUES ({n})")
                for n, it in enumerate(clerks.values())
            ),
            later(1, admin.execute, "GRANT SELECT ON other TO a"),
            later(2.8, admin.execute, "GRANT SELECT ON other TO b"),
            *(later(3.1, commit, limit) for limit in clerks),
        ]
        [it.join() for it in timers]
    return wrong


run(check)
