"""A join on disk needs room in proportion to its sides, also if many rows share a key.

Steps: with 32 MiB of memory and 500 of disk, count those of 200,000 fills that have another in their state.
Expected: all of them. Each outer row once carried a list of all its key's blocks, which took gigabytes.

CONTROL=1 has 50,000 states instead of 3.
"""

import os
import re

import psycopg
from rig import Cluster, run

STATES = 50_000 if os.environ.get("CONTROL") == "1" else 3
REPORTS = {
    "SELECT count(*) FROM fill a WHERE EXISTS (SELECT FROM fill b WHERE b.state = a.state AND b.note <> a.note)": 200_000,
    # This one needs every block of a key.
    "SELECT count(b.note) FROM generate_series(0, 59999) s LEFT JOIN fill b ON b.state = s": 200_000,
}


def prepare(c: Cluster) -> None:
    limits = "query_memory_mib = 32\nquery_disk_mib = 500"
    c.config.write_text(re.sub(r"query_memory_mib = \d+", limits, c.config.read_text()))


def check() -> list[str]:
    with Cluster(before_start=prepare) as c, c.connect() as db:
        db.execute("CREATE TABLE fill (id INT PRIMARY KEY, state INT, note TEXT)")
        for first in range(0, 200_000, 10_000):
            db.execute(
                "INSERT INTO fill SELECT n, n %% %s, n || repeat('x', 150) FROM generate_series(%s::int, %s::int + 9999) n",
                [STATES, first, first],
            )
        try:
            return [sql for sql, n in REPORTS.items() if db.execute(sql).fetchone() != (n,)]
        except psycopg.errors.ProgramLimitExceeded as error:
            return [f"a join of 32 MB was refused: {error}"]


run(check)
