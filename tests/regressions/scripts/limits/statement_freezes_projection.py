"""One statement of an ordinary role stops a whole projection, in some cases until it is killed.

Steps: a role sends one of the statements in CASES. A second later, another client that is already
connected looks up one row, and /health is asked.
Expected: both answer at once. The statement itself may run, or be refused.
Got: neither answers. The statement runs on the thread that serves every connection and talks to the
log. With daybook.checkpoint() or daybook.receipt() it then waits for that same thread, for ever:
no wait limit, cancel request or closed connection ends it. The first three cases need no privilege.
"""

import contextlib
import threading
import time
import urllib.request
from collections.abc import Callable

import psycopg
from rig import MODES, Cluster, run, set_mode

PREPARE = "PREPARE p(text) AS SELECT $1"
SLOW = "SELECT max(n) FROM generate_series(1, 2000000000) n"
CASES = [
    ("nobody", [PREPARE, "EXECUTE p(daybook.checkpoint())"]),
    ("nobody", [PREPARE, "EXECUTE p(daybook.receipt('SELECT 1', '{}', NULL))"]),
    ("nobody", [PREPARE, "EXECUTE p(pg_sleep(600)::text)"]),
    ("clerk", [f"UPDATE jobs SET done = true WHERE id = ({SLOW})"]),
    (
        "clerk",
        ["DELETE FROM jobs WHERE id = (SELECT length(checkpoint) FROM daybook.checkpoint())"],
    ),
    (
        "clerk",
        [
            "CREATE TABLE own (id int CHECK (daybook.checkpoint() <> ''))",
            "INSERT INTO own VALUES (1)",
        ],
    ),
]


def in_background(work: Callable[[], object]) -> threading.Event:
    succeeded = threading.Event()

    def attempt() -> None:
        with contextlib.suppress(psycopg.Error, OSError):
            work()
            succeeded.set()

    threading.Thread(target=attempt, daemon=True).start()
    return succeeded


def silent_after(c: Cluster, role: str, statements: list[str]) -> list[str]:
    other, db = c.connect(), c.connect(user=role, password="pw")
    in_background(lambda: [db.execute(sql) for sql in statements])
    time.sleep(1)
    lookup = in_background(lambda: other.execute("SELECT * FROM jobs WHERE id = 1"))
    health = in_background(
        lambda: urllib.request.urlopen(f"http://127.0.0.1:{c.ports['proj1']}/health", timeout=9)
    )
    asked = [("another client's lookup", lookup.wait(4)), ("/health", health.wait(0.5))]
    c.kill("proj1")
    c.start("proj1")
    c.settle()
    return [what for what, answered in asked if not answered]


def check(mode: str) -> list[str]:
    wrong = []
    with Cluster() as c:
        c.connect().execute("""
            CREATE TABLE jobs (id int PRIMARY KEY, done boolean);
            INSERT INTO jobs VALUES (1, false);
            CREATE ROLE nobody LOGIN PASSWORD 'pw';
            CREATE ROLE clerk LOGIN PASSWORD 'pw';
            GRANT SELECT, UPDATE, DELETE ON jobs TO clerk;
            GRANT CREATE ON SCHEMA public TO clerk""")
        set_mode(c.connect(), mode, "nobody", "clerk")
        for role, statements in CASES:
            if silent := silent_after(c, role, statements):
                wrong.append(
                    f"{mode}: after {role} sent {statements[-1]!r}, no answer in 4 s to {' or '.join(silent)}"
                )
    return wrong


run(lambda: [line for mode in MODES for line in check(mode)])
