"""A report that has been answered runs again at COMMIT outside the queue, and the commit gets 54000.

P178: reports that are sent at once are all answered. docs/transactions.md: the server runs a transaction again, and
"it commits if every result that you have already been sent comes out the same".

With 64 MiB for statements, twelve transactions each get the answer to a report of about 20 MB, and insert a row.
Someone adds a COMMENT on another table. All twelve commit.
Expected: twelve commits.
Got: 54000 for most.

CONTROL=1 leaves out the COMMENT.
"""

import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

CLIENTS = 12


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
        admin.execute("""CREATE TABLE fills (id INT PRIMARY KEY, note TEXT);
                         CREATE TABLE totals (id INT PRIMARY KEY, n INT); CREATE TABLE other (id INT)""")
        for n in range(0, 100_000, 10_000):
            admin.execute(
                f"INSERT INTO fills SELECT n, repeat(md5(n::text), 5) FROM generate_series({n}, {n + 9999}) n"
            )
        between = (
            "SELECT 1" if os.environ.get("CONTROL") == "1" else "COMMENT ON TABLE other IS 'unused'"
        )
        together = threading.Barrier(CLIENTS, action=lambda: admin.execute(between), timeout=50)

        def report(n: int) -> str | None:
            with c.connect() as db:
                db.execute("BEGIN")
                (total,) = db.execute("SELECT cardinality(array_agg(note)) FROM fills").fetchone()
                db.execute(f"INSERT INTO totals VALUES ({n}, {total})")
                together.wait()
                try:
                    db.execute("COMMIT")
                except psycopg.errors.ProgramLimitExceeded as error:
                    return error.diag.message_primary
            return None

        errors = [it for it in pool.map(report, range(CLIENTS)) if it]
        return [f"{len(errors)} of {CLIENTS} commits got 54000: {errors[0]}"] if errors else []


run(check)
