"""A join to a small table needs no disk, whatever other statements hold.

Steps: two statements hold 180 of the 256 MiB. A third joins 10 million numbers to 20,000 drugs, with 200 MiB of disk.
Expected: the answer. The join once went to disk, with every outer row, to save under 3 MB.

CONTROL=1 leaves out the two statements.
"""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

HOLDERS = 0 if os.environ.get("CONTROL") == "1" else 2
HOLD = """SELECT count(*) FROM generate_series(1, 2000000000) n
          WHERE n::text NOT IN (SELECT repeat('x', 1048576) || m FROM generate_series(1, 90) m)"""
REPORT = (
    b"SELECT count(name) FROM generate_series(1, 10000000) n LEFT JOIN drug ON code = n % 20000"
)


def prepare(c: Cluster) -> None:
    limits = "query_memory_mib = 256\nquery_disk_mib = 200"
    c.config.write_text(re.sub(r"query_memory_mib = \d+", limits, c.config.read_text()))


def check() -> list[str]:
    with ThreadPoolExecutor() as pool, Cluster(before_start=prepare) as c, c.connect() as db:
        db.execute("CREATE TABLE drug (id INT PRIMARY KEY, code INT, name TEXT)")
        db.execute("INSERT INTO drug SELECT n, n, 'drug ' || n FROM generate_series(0, 19999) n")
        holders = [pool.submit(c.connect().execute, HOLD) for _ in range(HOLDERS)]
        time.sleep(3)
        try:
            answer = db.execute(REPORT).fetchone()
        except psycopg.errors.ProgramLimitExceeded as error:
            return [f"the join was refused: {error}"]
        assert not any(it.done() for it in holders), "a statement let go of its memory"
        return [] if answer == (10_000_000,) else [f"the join gave {answer}"]


run(check)
