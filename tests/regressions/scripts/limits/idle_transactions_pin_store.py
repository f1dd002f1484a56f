"""Idle transactions that have read nothing make a projection's memory and disk grow without a bound.

Steps, each on a new cluster. A role that may only log in opens sessions, sends `BEGIN; SELECT 1` on each, as psycopg
does by default, and leaves them idle. With CONTROL=1 it commits first.
  memory: another role updates a table of 20 MB again and again. A session is opened after each three updates.
  disk:   a table has 150 MB. A session is opened, a few rows are deleted, and the horizon is moved. Five times.
Expected: no idle client can exhaust a projection (P61). `store_memory_mib` is 1,216, and a merge needs one spare file
for each input (crates/store/README.md). Ending the oldest of these transactions with an error would be right too.
Got: each session keeps the whole memory tail and every file of its moment, for up to an hour. No limit counts them. The
script stops at 3 GiB of memory; without that the kernel ends the projection. The folder grows to over five times the store.
"""

import contextlib
import os
import time
from pathlib import Path

import psycopg
from rig import Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))
MOST_MEMORY_MIB = 3072


def idle_session(c: Cluster) -> psycopg.Connection:
    db = c.connect(user="guest", password="pw")
    db.execute("BEGIN")
    db.execute("SELECT 1")
    if CONTROL:
        db.execute("COMMIT")
    return db


def resident_mib(c: Cluster) -> int:
    return int(Path(f"/proc/{c.processes['proj1'].pid}/statm").read_text().split()[1]) >> 8


def folder_mib(c: Cluster) -> int:
    total = 0
    for file in (c.dir / "proj1").iterdir():
        with contextlib.suppress(OSError):
            total += file.stat().st_size
    return total >> 20


def memory(c: Cluster, db: psycopg.Connection) -> str:
    db.execute("CREATE TABLE notes (id int PRIMARY KEY, edits int, body text)")
    db.execute(
        "INSERT INTO notes SELECT g, 0, repeat('as directed ', 170) FROM generate_series(1, 10000) g"
    )
    sessions = []
    while len(sessions) < 50:
        for _ in range(3):
            db.execute("UPDATE notes SET edits = edits + 1")
        sessions.append(idle_session(c))
        if resident_mib(c) > MOST_MEMORY_MIB:
            return f"with {len(sessions)} idle transactions, proj1 holds {resident_mib(c)} MiB of memory"
    print(f"with {len(sessions)} sessions, proj1 holds {resident_mib(c)} MiB of memory")
    return ""


def disk(c: Cluster, db: psycopg.Connection) -> str:
    db.execute("CREATE TABLE scans (id int PRIMARY KEY, image bytea)")
    for key in range(150):
        db.execute("INSERT INTO scans VALUES (%s, %b)", (key, os.urandom(1 << 20)))
    time.sleep(3)
    sessions, before = [], folder_mib(c)
    for number in range(5):
        sessions.append(idle_session(c))
        db.execute("DELETE FROM scans WHERE id %% 50 = %s", (number,))
        db.execute(f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})")
        time.sleep(8)
    said = f"with {len(sessions)} idle sessions, proj1's folder grew from {before} to {folder_mib(c)} MiB"
    print(said)
    return said if folder_mib(c) > 3 * before else ""


def check() -> list[str]:
    wrong = []
    for case in (memory, disk):
        with Cluster() as c:
            db = c.connect()
            db.execute("CREATE ROLE guest LOGIN PASSWORD 'pw'")
            wrong.append(case(c, db))
    return [line for line in wrong if line]


run(check)
