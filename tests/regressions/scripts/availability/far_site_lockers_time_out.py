"""Lockers in a healthy far site get YD003, on a row whose whole line takes less than the wait limit.

Promise: P19 (lockers wait for each other, in order of arrival).
Steps: proj2 hears the log 120 ms late. Ten clients of proj1 and six of proj2 each lock row 1,
work for 100 ms, update it and commit, in a loop, for 25 s. All settings are the defaults.
Expected: no error. Got: most far transactions get YD003, since each waits six whole passes.
CONTROL=1 makes the delay 80 ms, which is under the threshold.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from links import Linked
from rig import run
from slow_projection import keep_writing


def dispense(db: psycopg.Connection) -> None:
    with db.transaction():
        db.execute("SELECT n FROM stock WHERE id = 1 FOR UPDATE")
        time.sleep(0.1)
        db.execute("UPDATE stock SET n = n + 1 WHERE id = 1")


def check() -> list[str]:
    with Linked(3, 2) as c, ThreadPoolExecutor(16) as pool:
        sides = {
            "near": [c.connect() for _ in range(10)],
            "far": [c.connect("proj2") for _ in range(6)],
        }
        sides["near"][0].execute("CREATE TABLE stock (id INT PRIMARY KEY, n INT)")
        sides["near"][0].execute("INSERT INTO stock VALUES (1, 0)")
        for log in c.logs:
            c.links[log, "proj2"].delay = 0.08 if os.environ.get("CONTROL") == "1" else 0.12
        time.sleep(3)
        jobs = {
            n: [pool.submit(keep_writing, db, dispense, 25) for db in s] for n, s in sides.items()
        }
        wrong = []
        for name, side in jobs.items():
            answers = [it for job in side for it in job.result()]
            codes = Counter(it.code for it in answers)
            line = (
                f"{name} lockers got {dict(codes)}, longest {max(it.took for it in answers):.1f} s"
            )
            print(line)
            wrong += [line] * (set(codes) != {"ok"})
        return wrong


run(check)
