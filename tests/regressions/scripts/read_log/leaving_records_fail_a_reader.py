"""A transaction that only reads gets 40001 from the read log, once its records have left the stores.

Steps: with a window of 1 MiB, an officer asks readers() and daybook.reads inside BEGIN. Others make some windows' worth
of records, and the officer asks again.
Expected: the same rows (P12).
Got: 40001, "the records of reads up to position N have left the store meanwhile".

With CONTROL=1 the window is the default.
"""

import os
import secrets
import time

import psycopg
from rig import Cluster, run

QUESTIONS = [
    f"SELECT time, entry FROM daybook.{table} WHERE person = 'early'"
    for table in ("reads", "readers('rx', '1')")
]


def set_window(c: Cluster) -> None:
    if os.environ.get("CONTROL") != "1":
        settings = "[settings]\nread_window_mib = 1\n"
        c.config.write_text(c.config.read_text().replace("[settings]\n", settings))


def check() -> list[str]:
    with Cluster(before_start=set_window) as c:
        admin, officer = c.connect(), c.connect()
        admin.execute("CREATE TABLE rx (id text PRIMARY KEY)")
        admin.execute("SET daybook.person = 'early'")
        admin.execute("SELECT * FROM rx WHERE id = '1'")
        admin.execute("RESET daybook.person")
        officer.execute(QUESTIONS[0])
        officer.execute("BEGIN READ ONLY")
        first = [officer.execute(sql).fetchall() for sql in QUESTIONS]
        assert [len(rows) for rows in first] == [1, 1]
        for _ in range(8):
            for _ in range(50):
                admin.execute("SELECT * FROM rx WHERE id = %s", [secrets.token_hex(30_000)])
            time.sleep(2)
            try:
                again = [officer.execute(sql).fetchall() for sql in QUESTIONS]
            except psycopg.Error as error:
                return [f"a transaction that only reads got {error.sqlstate}: {error}"]
            if again != first:
                return [f"expected {first}, got {again}"]
    return []


run(check)
