"""A window with no PARTITION BY that fits in memory is answered, although it takes more than two thirds.

Steps: join 700,000 fills to 20 notes of 320 bytes, and number them by patient.
Expected: the answer, as from 0.4.0.
Got: the rows were spilled, came back with a copy of the note each, and gave 54000.

CONTROL=1 numbers 100,000.
"""

import os
import re

import psycopg
from rig import Cluster, run

FILLS = 100_000 if os.environ.get("CONTROL") == "1" else 700_000
NUMBERED = f"""SELECT max(place), sum(length(note)) FROM (
    SELECT note, row_number() OVER (ORDER BY n::bigint * 7919 % 1000003) place
    FROM generate_series(1, {FILLS}) n JOIN drug ON drug.id = n % 20) numbered"""


def prepare(c: Cluster) -> None:
    limit = "query_memory_mib = 128"
    c.config.write_text(re.sub(r"query_memory_mib = \d+", limit, c.config.read_text()))


def check() -> list[str]:
    with Cluster(before_start=prepare) as c, c.connect() as db:
        db.execute(
            """CREATE TABLE drug (id INT PRIMARY KEY, note TEXT);
               INSERT INTO drug SELECT n, repeat(md5(n::text), 10) FROM generate_series(0, 19) n"""
        )
        try:
            rows = db.execute(NUMBERED.encode()).fetchall()
        except psycopg.errors.ProgramLimitExceeded as error:
            return [str(error.diag.message_primary)]
        return [] if rows == [(FILLS, FILLS * 320)] else [f"the answer is {rows}"]


run(check)
