"""A locker on a far projection is sent to the back again and again, and never gets its rows.

Promise: P19 (order of arrival). transactions.md allows only "one turn at a time".
Steps: proj2 hears the log 120 ms late. On proj1, 15 clients lock row 1 for 100 ms each, and one locks row 3,
in a loop. One client of proj2 locks row 2 and then row 3, in a loop. Another client of proj2 asks for
rows 1 and 3 in one statement, with a wait limit of 20 s.
Expected: it gets them after the 15 ahead of it, in about 2 s. Got: YD003, while hundreds of later lockers pass it.
CONTROL=1 leaves out the delay.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from links import Linked
from rig import run

LOCK = "SELECT n FROM stock WHERE id = %s FOR UPDATE"


def check() -> list[str]:
    done, served, wrong = threading.Event(), [], []

    def work(db: psycopg.Connection, rows: list[int], hold: float, rest: float) -> None:
        while not done.wait(rest):
            asked = time.monotonic()
            with db.transaction():
                for row in rows:
                    db.execute(LOCK, [row])
                served.append(asked)
                time.sleep(hold)
                db.execute("UPDATE stock SET n = n + 1 WHERE id = %s", [rows[-1]])

    with Linked(3, 2) as c, ThreadPoolExecutor(19) as pool:
        near = [c.connect() for _ in range(16)]
        near[0].execute("CREATE TABLE stock (id INT PRIMARY KEY, n INT)")
        near[0].execute("INSERT INTO stock VALUES (1, 0), (2, 0), (3, 0)")
        far, victim = c.connect("proj2"), c.connect("proj2", options="-c daybook.wait_limit=20s")
        for log in c.logs if os.environ.get("CONTROL") != "1" else ():
            c.links[log, "proj2"].delay = 0.12
        jobs = [pool.submit(work, db, [1], 0.1, 0.01) for db in near[1:]]
        jobs.append(pool.submit(work, near[0], [3], 0, 0.1))
        jobs.append(pool.submit(work, far, [2, 3], 0, 0.05))
        try:
            time.sleep(4)
            for _ in range(2):
                asked, code = time.monotonic(), "the rows"
                try:
                    with victim.transaction():
                        victim.execute("SELECT n FROM stock WHERE id IN (1, 3) FOR UPDATE")
                except psycopg.DatabaseError as error:
                    code = error.sqlstate
                took, later = time.monotonic() - asked, sum(it > asked + 0.5 for it in served)
                line = f"the far locker got {code} after {took:.1f} s; {later} later lockers passed"
                print(line)
                wrong += [line] * (code != "the rows" or later > 100)
        finally:
            done.set()
        for job in jobs:
            job.result()
    return wrong


run(check)
