"""A transaction with a request id has only read. Its next query's error comes as 40001.

CONTROL=1 leaves what it has read unchanged.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    told = []
    with Cluster() as c, c.connect() as writer, c.connect() as reader:
        writer.execute("CREATE TABLE rx (id int); INSERT INTO rx VALUES (1)")
        for _ in range(2):
            reader.execute("BEGIN; SET LOCAL daybook.request_id = 'fill-1'")
            count = reader.execute("SELECT count(*) FROM rx").fetchall()[0][0]
            if os.environ.get("CONTROL") != "1":
                writer.execute("INSERT INTO rx VALUES (2)")
            try:
                reader.execute("SELECT id / 0 FROM rx")
            except psycopg.Error as error:
                told.append((count, error.sqlstate))
            reader.execute("ROLLBACK")
    return [] if told == [(1, "22012")] * 2 else [f"a reader and its repeat were told {told}"]


run(check)
