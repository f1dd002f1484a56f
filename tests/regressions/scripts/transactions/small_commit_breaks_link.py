"""A small transaction can never commit, and fails other clients' writes, if the old values that it tested pass 256 MiB.

Steps: no fault. A table has 300 scans of 1 MB. Three clients insert tiny rows into another table. One transaction on their
projection purges the scans, each by its key: `UPDATE scans SET image = NULL WHERE id = $1 AND image IS NOT NULL`. What it writes
is a few kilobytes. It is tried twice.
Expected: it commits, or is refused with a definite error, and every other write succeeds.
Got: each COMMIT ends in 40003, "outcome unknown", with nothing written, and other clients' inserts often end in 40003 too.
The leader drops the projection's link again and again: "a frame of 300... bytes passes the limit of 268435456".
CONTROL=1 leaves out `AND image IS NOT NULL`, which changes neither the rows read nor the rows written.
"""

import os
import threading
import time
from collections import Counter

import psycopg
from rig import Cluster, run

SCANS = 300
TEST = "" if os.environ.get("CONTROL") == "1" else " AND image IS NOT NULL"


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3, projections=1) as c, c.connect() as db:
        db.execute("CREATE TABLE scans (id int PRIMARY KEY, image text)")
        db.execute("CREATE TABLE rx (id bigint PRIMARY KEY)")
        for n in range(SCANS):
            db.execute("INSERT INTO scans VALUES (%s, repeat('x', 1000000))", [n])
        c.settle()
        stop, outcomes = threading.Event(), []

        def insert(first: int) -> None:
            with c.connect() as other:
                for n in range(first, first + 20_000):
                    try:
                        other.execute("INSERT INTO rx VALUES (%s)", [n])
                        outcomes.append("ok")
                    except psycopg.DatabaseError as error:
                        outcomes.append(error.sqlstate)
                    if stop.wait(0.01):
                        return

        clients = [threading.Thread(target=insert, args=[n * 100_000]) for n in range(3)]
        for client in clients:
            client.start()
        try:
            for attempt in (1, 2):
                began = time.monotonic()
                try:
                    with db.transaction():
                        for n in range(SCANS):
                            db.execute(f"UPDATE scans SET image = NULL WHERE id = %s{TEST}", [n])
                    break
                except psycopg.errors.ProgramLimitExceeded:
                    break
                except psycopg.DatabaseError as error:
                    took = time.monotonic() - began
                    wrong.append(
                        f"try {attempt}: purging {SCANS} rows got {error.sqlstate} after {took:.1f} s: {error}"
                    )
                time.sleep(2)
        finally:
            stop.set()
            for client in clients:
                client.join()

        counts = Counter(outcomes)
        print(f"other clients' inserts: {dict(counts)}")
        print("scans left:", db.execute("SELECT count(image) FROM scans").fetchall()[0][0])
        print(
            "links dropped:",
            sum(c.output(name).read_text().count("passes the limit") for name in c.logs),
        )
        wrong += [
            f"{n} tiny inserts of other clients got {state}"
            for state, n in counts.items()
            if state != "ok"
        ]
    return wrong


run(check)
