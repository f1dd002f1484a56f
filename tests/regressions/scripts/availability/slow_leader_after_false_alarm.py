"""After one needless election, a leader whose uplink turns slow under rows of 2.2 MB stays, and writes fail.

Steps: a leader's messages are late by 60 ms until it is voted out, which leaves that change in doubt. A client inserts
rows. Then the new leader's links to its followers fall to 3 Mbit/s. CONTROL=1 leaves the first election out.
Expected: it is voted out too (docs/failover.md, P72), and no write fails (P56).
Got: the doubt tripled the time that a link may be full, to 6 s, and each row takes 5.9 s.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from links import Linked
from rig import run, wait_for

SECONDS = 20


def write(c: Linked, stop: threading.Event) -> list[str]:
    wrong, db = [], c.connect()
    while not stop.wait(0.5) and not db.closed:
        try:
            db.execute("INSERT INTO t VALUES (%b)", [os.urandom(2_200_000)])
        except psycopg.Error as error:
            wrong.append(f"a write got {error.sqlstate}")
    return wrong


def raise_false_alarm(c: Linked) -> None:
    leader = c.leader()
    for log in c.logs:
        c.links[leader, log].delay = 0.06
    wait_for("an election", lambda: c.leader() != leader)
    for log in c.logs:
        c.links[leader, log].delay = 0


def narrow_leader(c: Linked) -> list[str]:
    leader = c.leader()
    for log in c.logs:
        c.links[leader, log].bytes_a_second = 375_000
    try:
        wait_for("an election", lambda: c.leader() != leader, SECONDS)
    except TimeoutError:
        return [f"the slow {leader} still leads after {SECONDS} s"]
    return []


def check() -> list[str]:
    stop = threading.Event()
    with Linked(3, 1) as c, c.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("CREATE TABLE t (scan BYTEA)")
        time.sleep(3)
        if not os.environ.get("CONTROL"):
            raise_false_alarm(c)
        writes = pool.submit(write, c, stop)
        try:
            time.sleep(5)
            wrong = narrow_leader(c)
        finally:
            stop.set()
        return wrong + writes.result()


run(check)
