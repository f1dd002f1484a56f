"""Idle transactions that hold row locks slow the leader, get it voted out, and shut everyone out of its queue.

Steps: sessions each lock 4,096 rows of one table with FOR UPDATE, which is the documented limit, and go idle.
Nobody else wants those rows. Another client, on another projection, uses another table.
Expected: that client is unharmed. The lockers may be refused, or lose their locks.
Got, with three log replicas and 24 lockers: the leader changes, though no machine is slow.
Got, with 64 lockers: the idle leader uses a whole core, and each write takes about 100 ms. FOR UPDATE NOWAIT of
a row that nobody holds waits for the wait limit and gets YD003. Plain updates of one busy row get YD003 or 40003.
One transaction can take the same 262,144 locks by itself, and keep them for an hour.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from rig import Cluster, run

ROWS = 4096


def lock_rows(c: Cluster, sessions: int) -> list[psycopg.Connection]:
    db = c.connect()
    db.execute("CREATE TABLE jobs (id int PRIMARY KEY)")
    db.execute(f"INSERT INTO jobs SELECT generate_series(0, {sessions * ROWS})")
    db.execute("CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 1)")
    holders = [c.connect() for _ in range(sessions)]
    for n, holder in enumerate(holders):
        try:
            holder.execute(
                f"BEGIN; SELECT FROM jobs WHERE id >= {n * ROWS} AND id < {(n + 1) * ROWS} FOR UPDATE"
            )
        except psycopg.Error:
            holder.close()
    return holders


def cpu_seconds(c: Cluster, name: str) -> float:
    fields = Path(f"/proc/{c.processes[name].pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def update_busy_row(c: Cluster, name: str) -> list[str | None]:
    db, until = c.connect(name), time.monotonic() + 2
    while time.monotonic() < until:
        try:
            db.execute("UPDATE other SET n = n * 3 % 1000 + 1 WHERE id = 1")
        except psycopg.Error as error:
            return [error.sqlstate]
    return []


def check() -> list[str]:
    wrong = []
    with Cluster(projections=2, lock_lease="2s") as c:
        _holders = lock_rows(c, 64)
        time.sleep(3)
        before = cpu_seconds(c, "log1")
        time.sleep(2)
        if (share := (cpu_seconds(c, "log1") - before) / 2) > 0.3:
            wrong.append(f"with every client idle, the leader used {share:.0%} of a core")
        try:
            c.connect("proj2").execute(
                "BEGIN; SELECT FROM other WHERE id = 1 FOR UPDATE NOWAIT; COMMIT"
            )
        except psycopg.Error as error:
            wrong.append(
                f"locking a row that nobody holds: {error.sqlstate} {error.diag.message_primary}"
            )
        with ThreadPoolExecutor(8) as pool:
            failures = sum(pool.map(lambda name: update_busy_row(c, name), c.projections * 4), [])
        if failures:
            wrong.append(f"8 clients updated a row that nobody had locked, and got {failures}")
    with Cluster(logs=3, projections=2, lock_lease="2s") as c:
        _holders, leader = lock_rows(c, 24), c.leader()
        db, until = c.connect("proj2"), time.monotonic() + 12
        while time.monotonic() < until and c.leader() == leader:
            db.execute("UPDATE other SET n = n + 1 WHERE id = 1")
        if c.leader() != leader:
            wrong.append(
                f"the lead moved from {leader} to {c.leader()} while the lockers were idle"
            )
    return wrong


run(check)
