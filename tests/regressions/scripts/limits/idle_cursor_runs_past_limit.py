"""A cursor's query goes on computing past statement_timeout, query_limit_seconds and a cancel.

Steps: query_limit_seconds = 3, statement_timeout = 3s. Declare a cursor whose first rows come at once and whose
next takes hours. Fetch nothing.
Expected: a few seconds later the projection has stopped working on it (ended or paused).
Got: it uses a core and a query thread for an hour; each MOVE 0 gives it another. CONTROL=1 runs it as a plain query.
"""

import contextlib
import os
import time
from pathlib import Path

import psycopg
from rig import Cluster, run

QUERY = (
    "SELECT repeat(md5(g::text), 10) FROM generate_series(1, 2000000000) g "
    "WHERE g <= 1000 OR md5(g::text) = ''"
)


def set_limit(c: Cluster) -> None:
    lines = [
        line for line in c.config.read_text().splitlines() if not line.startswith("query_limit")
    ]
    lines.insert(lines.index("[settings]") + 1, "query_limit_seconds = 3")
    c.config.write_text("\n".join(lines))


def cpu_seconds(c: Cluster) -> float:
    fields = Path(f"/proc/{c.processes['proj1'].pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def check() -> list[str]:
    with Cluster(before_start=set_limit) as c, c.connect() as db:
        db.execute("SET statement_timeout = '3s'")
        with contextlib.suppress(psycopg.errors.QueryCanceled, psycopg.errors.ProgramLimitExceeded):
            db.execute(
                QUERY if os.environ.get("CONTROL") else f"DECLARE c CURSOR WITH HOLD FOR {QUERY}"
            )
        db.cancel()
        time.sleep(8)
        before = cpu_seconds(c)
        time.sleep(5)
        used = cpu_seconds(c) - before
        return (
            [f"8 s after a limit of 3 s began, it used {used:.1f} s of CPU in 5 s"]
            if used > 1.2
            else []
        )


run(check)
