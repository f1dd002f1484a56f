"""Reports under a request id do not queue, so nearly all fail when they are sent together.

P178: reports that are sent at once are all answered. docs/reports.md excepts only the query inside a write, queries
that hold locks, and those that cannot run again. These are plain SELECTs, in transactions that write nothing.

With 64 MiB for statements, twenty clients each send one report that needs about 20 MB, under a request id.
Expected: twenty answers, a few at a time.
Got: 54000 for nearly all.

CONTROL=1 sets no request id.
"""

import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

CLIENTS = 20
REPORT = "SELECT cardinality(array_agg(note)) FROM fills"


def prepare(c: Cluster) -> None:
    c.config.write_text(
        re.sub(r"query_memory_mib = \d+", "query_memory_mib = 64", c.config.read_text())
    )


def check() -> list[str]:
    with (
        Cluster(before_start=prepare) as c,
        c.connect() as admin,
        ThreadPoolExecutor(CLIENTS) as pool,
    ):
        admin.execute("CREATE TABLE fills (id INT PRIMARY KEY, note TEXT)")
        for n in range(0, 100_000, 10_000):
            admin.execute(
                f"INSERT INTO fills SELECT n, repeat(md5(n::text), 5) FROM generate_series({n}, {n + 9999}) n"
            )
        together = threading.Barrier(CLIENTS)

        def report(n: int) -> str | None:
            with c.connect() as db:
                db.execute("BEGIN")
                if os.environ.get("CONTROL") != "1":
                    db.execute(f"SET LOCAL daybook.request_id = 'report-{n}'")
                together.wait()
                try:
                    assert db.execute(REPORT).fetchone() == (100_000,)
                except psycopg.errors.ProgramLimitExceeded as error:
                    return error.diag.message_primary
            return None

        errors = [it for it in pool.map(report, range(CLIENTS)) if it]
        return [f"{len(errors)} of {CLIENTS} reports got 54000: {errors[0]}"] if errors else []


run(check)
