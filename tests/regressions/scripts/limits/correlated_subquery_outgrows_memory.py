"""A correlated subquery on a column with no index is answered, also if its table is too large to keep in memory.

Steps: with 32 MiB of memory, find for each of 200,000 fills the last one of its patient.
Expected: the answer, without a scan of the table for each row.

CONTROL=1 leaves the memory as it is.
"""

import os
import re

import psycopg
from rig import Cluster, run

REPORT = "SELECT count(*) FROM fill a WHERE id = (SELECT max(id) FROM fill b WHERE b.patient = a.patient)"


def prepare(c: Cluster) -> None:
    if os.environ.get("CONTROL") != "1":
        limit = "query_memory_mib = 32"
        c.config.write_text(re.sub(r"query_memory_mib = \d+", limit, c.config.read_text()))


def check() -> list[str]:
    with Cluster(before_start=prepare) as c, c.connect() as db:
        db.execute("CREATE TABLE fill (id INT PRIMARY KEY, patient INT)")
        for first in range(0, 200_000, 10_000):
            db.execute(
                "INSERT INTO fill SELECT n, n %% 50000 FROM generate_series(%s::int, %s::int + 9999) n",
                [first, first],
            )
        db.execute("SET statement_timeout = '15s'")
        try:
            answer = db.execute(REPORT).fetchone()
        except psycopg.errors.QueryCanceled:
            return ["the report had not ended after 15 s"]
        return [] if answer == (50_000,) else [f"the report gave {answer}"]


run(check)
