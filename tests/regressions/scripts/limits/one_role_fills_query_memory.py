"""One role runs many long statements that each hold a value, which cannot spill. Expected: another role's modest one still runs.
CONTROL=1 runs one. `query_memory_mib` is lowered to keep the values small.
"""

import os
import re
import threading
import time
from contextlib import suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
LINES = "SELECT array_agg(repeat('x', 1000) || n) FROM generate_series(1, {}) n"


def prepare(c: Cluster) -> None:
    text = re.sub(r"query_memory_mib = \d+", "query_memory_mib = 256", c.config.read_text())
    c.config.write_text(text)


def hold(db: psycopg.Connection) -> None:
    slow = "SELECT count(*) FROM generate_series(1, 1000000000 + cardinality(lines))"
    with suppress(psycopg.Error):
        db.execute(f"SELECT ({slow}) FROM ({LINES.format(20_000)}) held(lines)")


def check() -> list[str]:
    with Cluster(before_start=prepare) as c, c.connect() as admin:
        admin.execute("CREATE ROLE greedy LOGIN PASSWORD 'pw'")
        for _ in range(1 if CONTROL else 14):
            db = c.connect(user="greedy", password="pw")
            threading.Thread(target=hold, args=[db], daemon=True).start()
            time.sleep(0.5)
        try:
            admin.execute(f"SELECT cardinality(lines) FROM ({LINES.format(30_000)}) held(lines)")
        except psycopg.Error as error:
            return [f"beside one role's statements, another gets {error.sqlstate}"]
    return []


run(check)
