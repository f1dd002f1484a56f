"""A report that waits for a seat gets no rows once its role has lost them.

Steps: fill a role's seats, and send reports in several ways. While they wait, revoke their tables or turn on row
security. Free the seats.
Expected: 42501 for each, and a transaction can go on from its savepoint.

CONTROL=1 leaves the privileges alone, and expects the rows.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
from rig import Cluster, run, wait_for
from seats import LONG_REPORT, is_waiting, seats_taken

CONTROL = os.environ.get("CONTROL") == "1"
WAYS = ["alone", "in_savepoint", "by_copy", "of_many_rows", "under_policy"]


def ask(way: str, db: psycopg.Connection[Any]) -> str:
    sql = f"SELECT patient, {LONG_REPORT} FROM {way}"
    try:
        if way == "by_copy":
            with db.cursor().copy(f"COPY ({sql}) TO STDOUT".encode()) as copy:
                return [str(row[0]) for row in copy.rows()].pop()
        if way == "of_many_rows":
            rows = db.cursor().stream(f"{sql}, generate_series(1, 100000)".encode())
            return str(next(rows)[0])
        if way == "in_savepoint":
            db.execute("BEGIN; SAVEPOINT s")
        return str(db.execute(sql.encode()).fetchall()[0][0])
    except psycopg.errors.InsufficientPrivilege:
        if way == "in_savepoint":
            db.execute("ROLLBACK TO s; SELECT 1; COMMIT")
        return "42501"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin, ThreadPoolExecutor(len(WAYS)) as pool:
        admin.execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'")
        for way in WAYS:
            admin.execute(f"CREATE TABLE {way} (patient TEXT PRIMARY KEY)".encode())
            admin.execute(f"INSERT INTO {way} VALUES ('p-1')".encode())
            admin.execute(f"GRANT SELECT ON {way} TO auditor".encode())
        sessions = [c.connect(user="auditor", password="pw") for _ in WAYS]
        pids = [db.info.backend_pid for db in sessions]
        with seats_taken(c, "auditor", "pw"):
            answers = pool.map(ask, WAYS, sessions)
            wait_for("reports in line", lambda: all(is_waiting(admin, it) for it in pids), 300)
            for way in [] if CONTROL else WAYS:
                secure = f"ALTER TABLE {way} ENABLE ROW LEVEL SECURITY"
                revoke = f"REVOKE SELECT ON {way} FROM auditor"
                admin.execute((secure if way == "under_policy" else revoke).encode())
            time.sleep(1)
        expected = "p-1" if CONTROL else "42501"
        got = zip(WAYS, answers, strict=True)
        return [f"a report {way} got {it}, not {expected}" for way, it in got if it != expected]


run(check)
