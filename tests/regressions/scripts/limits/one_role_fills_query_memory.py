"""One role runs many long statements that each hold a sort. Expected: another role's modest sort still runs.
CONTROL=1 runs one. `query_memory_mib` is lowered to keep the sorts small.
"""

import os
import re
import threading
import time
from contextlib import suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SORT = "SELECT repeat('x', 1000) || n FROM generate_series(1, {}) n ORDER BY 1"


def prepare(c: Cluster) -> None:
    text = re.sub(r"query_memory_mib = \d+", "query_memory_mib = 256", c.config.read_text())
    c.config.write_text(text)


def hold(db: psycopg.Connection) -> None:
    slow = "SELECT count(*) FROM generate_series(1, 1000000000 + length(line))"
    with suppress(psycopg.Error):
        db.execute(f"SELECT ({slow}) FROM ({SORT.format(20_000)} OFFSET 1) sorted(line)")


def check() -> list[str]:
    with Cluster(before_start=prepare) as c, c.connect() as admin:
        admin.execute("CREATE ROLE greedy LOGIN PASSWORD 'pw'")
        for _ in range(1 if CONTROL else 14):
            db = c.connect(user="greedy", password="pw")
            threading.Thread(target=hold, args=[db], daemon=True).start()
            time.sleep(0.5)
        try:
            admin.execute(f"SELECT count(*) FROM ({SORT.format(30_000)} OFFSET 1) sorted")
        except psycopg.Error as error:
            return [f"beside one role's statements, another gets {error.sqlstate}"]
    return []


run(check)
