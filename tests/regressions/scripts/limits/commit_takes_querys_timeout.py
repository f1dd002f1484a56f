"""When COMMIT runs a large query again, it goes by that query's statement_timeout, and not by its own.

Steps: query_memory_mib = 256, to be quick. Two transactions each run a query of 0.3 s and insert a row. The first has no timeout for its query,
and 5 s from then on. The second has the reverse. Long reports fill their role's seats for 15 s. A row that the query read changes. Both commit.
Expected: the first COMMIT ends within 5 s, and the second gets no 57014 (P178; reports.md: "To bound it, set statement_timeout").
CONTROL=1 gives each query the timeout of its COMMIT.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def limit(c: Cluster) -> None:
    lines = [
        it for it in c.config.read_text().splitlines() if not it.startswith("query_memory_mib")
    ]
    lines.insert(lines.index("[settings]") + 1, f"query_memory_mib = {MIB}")
    c.config.write_text("\n".join(lines) + "\n")


def say(db, sql):
    try:
        got = db.execute(sql, prepare=False)
        return got.fetchall() if got.description else got.statusmessage
    except psycopg.Error as error:
        return f"{error.sqlstate} {str(error).splitlines()[0]}"


def start(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


MIB = 256
SETUP = """CREATE TABLE big (k INT PRIMARY KEY, v INT); INSERT INTO big SELECT g, g FROM generate_series(1, 70000) g;
    CREATE TABLE s (k INT PRIMARY KEY); CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT ALL ON big, s TO app"""
QUERY = "SELECT count(DISTINCT md5(k::text) || repeat('x', 100)) FROM big WHERE v > 0"
LONG = """WITH m AS MATERIALIZED (SELECT repeat('x', 1000) || g s FROM generate_series(1, 9000) g)
    SELECT count(*) FROM m a, m b, m c WHERE length(a.s) + length(b.s) + length(c.s) = 1"""


def fill_seats(c, admin):
    reports = [c.connect(user="app", password="pw") for _ in range(6)]
    for it in reports:
        start(say, it, LONG)
    wait_for(
        "a queue", lambda: say(admin, "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'Seat'")
    )
    time.sleep(2)
    return reports


def check():
    with Cluster(before_start=limit) as c:
        admin = c.connect()
        admin.execute(SETUP)
        sessions, got = [c.connect(user="app", password="pw") for _ in range(2)], {}
        for n, (early, late) in enumerate([("0", "5s"), ("5s", "0")]):
            timeout = "SET LOCAL statement_timeout = '{}'".format
            for sql in (
                "BEGIN",
                timeout(late if CONTROL else early),
                QUERY,
                timeout(late),
                f"INSERT INTO s VALUES ({n})",
            ):
                sessions[n].execute(sql)
        reports = fill_seats(c, admin)
        admin.execute("UPDATE big SET v = v + 1 WHERE k = 1")
        began = time.monotonic()
        commit = lambda n: got.update({n: (say(sessions[n], "COMMIT"), time.monotonic() - began)})
        commits = [start(commit, n) for n in range(2)]
        time.sleep(15)
        for it in reports:
            it.cancel()
        for it in commits:
            it.join()
        print(got)
        wrong = [f"with a timeout of 5 s, COMMIT took {got[0][1]:.1f} s"] if got[0][1] > 10 else []
        return wrong + (
            [f"with no timeout, COMMIT got {got[1][0]}"] if got[1][0] != "COMMIT" else []
        )


run(check)
