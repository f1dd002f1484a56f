"""Reports wait for each other, and nothing else waits for them.

Steps: with 128 MiB of memory and 150 of disk, send 200 reports at once, of which only a few fit together. Then fill
the seats with endless ones, and try what must still work. Then leave more cursors idle than there are seats.
Expected: every answer, and a right one. A report that waits shows so, and can be stopped in each way.

CONTROL=1 sends the reports one by one, and stops there.
"""

import os
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 60_000
IDS = range(1, ROWS + 1)
BY_PATIENT = sorted(IDS, key=lambda n: n * 7919 % 30_011)
ENDLESS = b"SELECT count(*) FROM generate_series(1, 1000000000000)"
UNSPILLED = "SELECT cardinality(array_agg(repeat('x', 300) || id)) FROM fill"
REPORTS: dict[str, list[Any]] = {
    UNSPILLED: [(ROWS,)],
    f"SELECT id FROM (SELECT id, repeat('x', 1200) || id pad FROM fill ORDER BY patient OFFSET {ROWS - 3}) s WHERE pad > ''": [
        (n,) for n in BY_PATIENT[-3:]
    ],
    # It has given rows by the time that it must wait.
    f"SELECT id FROM fill UNION ALL {UNSPILLED}": [(n,) for n in [*IDS, ROWS]],
    "SELECT count(DISTINCT patient) FROM fill": [(30_011,)],
}


def prepare(c: Cluster) -> None:
    limits = "query_memory_mib = 128\nquery_disk_mib = 150"
    c.config.write_text(re.sub(r"query_memory_mib = \d+", limits, c.config.read_text()))


def auditor(c: Cluster) -> psycopg.Connection[Any]:
    return c.connect(user="auditor", password="only-reads")


def crowd(c: Cluster) -> list[str]:
    def ask(number: int, db: psycopg.Connection[Any]) -> str:
        sql, expected = list(REPORTS.items())[number % len(REPORTS)]
        with db:
            try:
                db.execute("BEGIN" if number % 3 == 0 else "SELECT 1")
                return "" if db.execute(sql.encode()).fetchall() == expected else f"wrong: {sql}"
            except psycopg.Error as error:
                return f"one of 200 reports got {error.sqlstate}: {error}"

    sessions = [auditor(c) for _ in range(8 if CONTROL else 200)]
    with ThreadPoolExecutor(1 if CONTROL else 200) as pool:
        return sorted(set(pool.map(ask, range(200), sessions)) - {""})


def beside_full_seats(c: Cluster, admin: psycopg.Connection[Any]) -> list[str]:
    def activity(condition: str) -> list[int]:
        sql = f"SELECT pid FROM pg_stat_activity WHERE usename = 'auditor' AND {condition}"
        return [pid for (pid,) in admin.execute(sql.encode())]

    sessions = {db.info.backend_pid: db for db in [auditor(c) for _ in range(8)]}
    with ThreadPoolExecutor(8) as pool, auditor(c) as db:
        sent = {pid: pool.submit(it.execute, ENDLESS) for pid, it in sessions.items()}
        try:
            # Its turn for a seat comes after all those.
            db.execute("SET statement_timeout = '20s'")
            wait_for("full seats", lambda: is_timed_out(db), 300)
            waiting = activity("wait_event_type = 'Queue' AND wait_event = 'Seat'")
            assert len(waiting) == 4, waiting
            assert len(activity("rows_processed > 50000")) == 4
            db.execute("UPDATE fill SET patient = patient WHERE id = 1")
            assert db.execute("SELECT patient FROM fill WHERE id = 1").fetchone() == (7919,)
            assert db.execute("SELECT count(*) FROM fill WHERE id < 5000").fetchone() == (4999,)
            with db.transaction():
                db.execute("SELECT FROM fill WHERE id = 1 FOR UPDATE")
                assert db.execute(UNSPILLED.encode()).fetchone() == (ROWS,)
            assert admin.execute(UNSPILLED.encode()).fetchone() == (ROWS,)

            sessions[waiting[0]].cancel()
            assert isinstance(sent[waiting[0]].exception(60), psycopg.errors.QueryCanceled)
            with socket.socket(fileno=os.dup(sessions[waiting[1]].fileno())) as line:
                line.shutdown(socket.SHUT_RDWR)
            wait_for("a lost client's report to end", lambda: waiting[1] not in activity("true"))
        finally:
            for pid in sessions:
                admin.execute("SELECT pg_terminate_backend(%s)", [pid])
    return []


def is_timed_out(db: psycopg.Connection[Any]) -> bool:
    try:
        db.execute(UNSPILLED.encode())
    except psycopg.errors.QueryCanceled:
        return True
    return False


def beside_idle_cursors(c: Cluster) -> list[str]:
    """These call a volatile function, so they cannot stop and run again."""
    with auditor(c) as db, db.transaction():
        db.execute("SET LOCAL statement_timeout = '60s'")
        for n in range(12):
            drawn = "SELECT n, pg_sleep(0) FROM generate_series(1, 9000000) n WHERE n > 60000"
            db.execute(f"DECLARE c{n} CURSOR FOR {drawn}; FETCH c{n}".encode())
        answer = db.execute(UNSPILLED.encode()).fetchone()
        return [] if answer == (ROWS,) else [f"beside idle cursors, a report gave {answer}"]


def check() -> list[str]:
    with Cluster(before_start=prepare) as c, c.connect() as admin:
        admin.execute("CREATE TABLE fill (id INT PRIMARY KEY, patient INT)")
        admin.execute(
            "INSERT INTO fill SELECT n, n * 7919 %% 30011 FROM generate_series(1, %s::int) n",
            [ROWS],
        )
        admin.execute(
            "CREATE ROLE auditor LOGIN PASSWORD 'only-reads'; GRANT SELECT, UPDATE ON fill TO auditor"
        )
        if (wrong := crowd(c)) or CONTROL:
            return wrong
        return beside_full_seats(c, admin) + beside_idle_cursors(c)


run(check)
