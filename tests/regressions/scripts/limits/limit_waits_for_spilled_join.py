"""A `LIMIT` ends a join's outer side early, also if the join is on disk.

Steps: with 32 MiB of memory and 200 of disk, find the first serial number that none of 200,000 packs has.
Expected: 7. A join that made all of its outer rows first would be refused for want of disk.

CONTROL=1 leaves the memory as it is.
"""

import os
import re

import psycopg
from rig import Cluster, run

REPORT = """SELECT n, note FROM generate_series(1, 2000000000) n LEFT JOIN pack ON serial = n
            WHERE id IS NULL LIMIT 1"""


def prepare(c: Cluster) -> None:
    limits = "query_memory_mib = 32\nquery_disk_mib = 200"
    if os.environ.get("CONTROL") != "1":
        c.config.write_text(re.sub(r"query_memory_mib = \d+", limits, c.config.read_text()))


def check() -> list[str]:
    with Cluster(before_start=prepare) as c, c.connect() as db:
        db.execute("CREATE TABLE pack (id INT PRIMARY KEY, serial INT, note TEXT)")
        for first in range(0, 200_000, 10_000):
            db.execute(
                "INSERT INTO pack SELECT n, nullif(n, 7), repeat('x', 100) FROM generate_series(%s::int, %s::int + 9999) n",
                [first, first],
            )
        try:
            answer = db.execute(REPORT).fetchone()
        except psycopg.errors.ProgramLimitExceeded as error:
            return [f"a join that needs seven outer rows was refused: {error}"]
        return [] if answer == (7, None) else [f"the join gave {answer}"]


run(check)
