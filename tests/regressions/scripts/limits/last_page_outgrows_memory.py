"""max(id), or a page of the latest ids, fails for memory on a table of wide rows.

docs/reports.md: a sort "needs no more memory for a larger table", and nothing here is on its list of what must fit.
P215: work within the stated limits is not refused for its size.

With 64 MiB for statements, a table has 2,000 scans of 50 KB. Ask for ten ids from page 101, newest first. Then ask
for the latest scan of a patient whose only one is old.
Expected: ten numbers, and one.
Got: 54000 for both. The walk back through the key copies thousands of whole rows at once.

CONTROL=1 orders by id + 0.
"""

import os
import re

import psycopg
from rig import Cluster, run

ID = "id + 0" if os.environ.get("CONTROL") == "1" else "id"
QUERIES = {
    f"SELECT id FROM scans ORDER BY {ID} DESC LIMIT 10 OFFSET 1000": [
        (n,) for n in range(999, 989, -1)
    ],
    f"SELECT max({ID}) FROM scans WHERE patient = 500": [(500,)],
}


def prepare(c: Cluster) -> None:
    c.config.write_text(
        re.sub(r"query_memory_mib = \d+", "query_memory_mib = 64", c.config.read_text())
    )


def check() -> list[str]:
    wrong = []
    with Cluster(before_start=prepare) as c, c.connect() as db:
        db.execute("CREATE TABLE scans (id INT PRIMARY KEY, patient INT, image TEXT)")
        for n in range(0, 2000, 50):
            db.execute(
                f"INSERT INTO scans SELECT n, n, repeat(md5(n::text), 1600) FROM generate_series({n}, {n + 49}) n"
            )
        for sql, rows in QUERIES.items():
            try:
                assert db.execute(sql).fetchall() == rows
            except psycopg.errors.ProgramLimitExceeded as error:
                wrong.append(f"{sql}: {error.diag.message_primary}")
    return wrong


run(check)
