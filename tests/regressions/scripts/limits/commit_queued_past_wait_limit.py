"""A COMMIT's wait for reports counts toward daybook.wait_limit, so its transaction fails with YD003.

Steps: query_memory_mib = 256, to be quick. A transaction runs a query of 0.3 s and inserts a row. Long reports fill its role's seats.
Another session changes a row that the query read, once before COMMIT and once during it. The query's result stays the same.
The reports end after 12 s.
Expected: COMMIT succeeds. P178: writes never wait for reports, and that wait counts toward no limit but statement_timeout.
CONTROL=1 sends no long reports.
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
        db, got = c.connect(user="app", password="pw"), []
        for sql in ("BEGIN", QUERY, "INSERT INTO s VALUES (1)"):
            db.execute(sql)
        reports = [] if CONTROL else fill_seats(c, admin)
        admin.execute("UPDATE big SET v = v + 1 WHERE k = 1")
        began = time.monotonic()
        commit = start(lambda: got.extend([say(db, "COMMIT"), time.monotonic() - began]))
        time.sleep(0.1)
        admin.execute("UPDATE big SET v = v + 1 WHERE k = 2")
        commit.join(12)
        for it in reports:
            it.cancel()
        commit.join()
        print(got, say(db, "SHOW daybook.wait_limit"))
        return [] if got[0] == "COMMIT" else [f"after {got[1]:.1f} s, COMMIT got {got[0]}"]


run(check)
