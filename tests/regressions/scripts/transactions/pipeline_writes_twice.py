"""After 40003 the server itself runs part of a pipeline a second time, so one statement writes twice.

Steps: send each of these in one piece, with a Sync after each statement where shown.
1. BEGIN; Sync; INSERT 'a'; Sync; CREATE INDEX; Sync; INSERT 'b'; Sync; COMMIT; Sync. One row is too long for the index, so its
   build fails after the commit. A cancel during the build does the same.
2. INSERT 'a'; BEGIN; Sync; INSERT 'b'; COMMIT; Sync, while the log is paused for longer than the wait limit.
Expected: 'b' is in the table at most once. The client sent it once.
Got: 40003 in place of the first result. The later messages are then read again outside any transaction, and 'b' commits twice.
"""

import select
import threading
import time

from psycopg import pq
from rig import Cluster, run

SYNC = ""
A, B = "INSERT INTO rx VALUES ('a')", "INSERT INTO rx VALUES ('b')"


def rows_after(c: Cluster, messages: list[str], pauses_log: bool) -> list[tuple[str, int]]:
    db = c.connect()
    db.execute("DELETE FROM rx")
    if pauses_log:
        db.execute("SET daybook.wait_limit = '600ms'")
        c.pause("log1")
        threading.Timer(0.9, c.resume, ["log1"]).start()
    raw = db.pgconn
    # So that the messages arrive together.
    c.pause("proj1")
    raw.enter_pipeline_mode()
    for statement in messages:
        if statement == SYNC:
            raw.pipeline_sync()
        else:
            raw.send_query_params(statement.encode(), None)
    raw.flush()
    c.resume("proj1")
    syncs, until = 0, time.monotonic() + 20
    while syncs < messages.count(SYNC) and time.monotonic() < until:
        if raw.is_busy():
            select.select([raw.socket], [], [], 0.05)
            raw.consume_input()
        elif result := raw.get_result():
            syncs += result.status == pq.ExecStatus.PIPELINE_SYNC
    time.sleep(1)
    db.close()
    return c.connect().execute("SELECT x, _position FROM rx").fetchall()


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (x text); CREATE TABLE note (id int PRIMARY KEY, body text)")
        db.execute("INSERT INTO note SELECT g, repeat('x', g * 4) FROM generate_series(1, 2500) g")
        failed_build = [
            "BEGIN",
            SYNC,
            A,
            SYNC,
            "CREATE INDEX ON note (body)",
            SYNC,
            B,
            SYNC,
            "COMMIT",
            SYNC,
        ]
        for name, messages, pauses_log in [
            ("a failed index build", failed_build, False),
            ("a commit in doubt", [A, "BEGIN", SYNC, B, "COMMIT", SYNC], True),
        ]:
            rows = rows_after(c, messages, pauses_log)
            if [x for x, _ in rows].count("b") > 1:
                wrong.append(f"after {name}, one INSERT of 'b' left {rows}")
    return wrong


run(check)
