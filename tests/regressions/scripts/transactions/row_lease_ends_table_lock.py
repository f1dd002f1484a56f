"""A table's lock ends after 2 s, and not 60, if its holder has also locked one of its rows.

docs/transactions.md: LOCK TABLE has a lease of 60 s, and the table's writers wait for it. P19: lockers wait for each
other instead of getting 40001, while the lease lasts.

A sends BEGIN; LOCK TABLE t; SELECT ... WHERE id = 1 FOR UPDATE. B updates row 1. After 4 s, A updates and commits.
Expected: B waits for A, and A commits.
Got: B commits after 2 s, other rows can then be written too, and A gets 40001.

CONTROL=1 leaves out FOR UPDATE.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from rig import Cluster, run

ROW_LOCK = "" if os.environ.get("CONTROL") == "1" else "FOR UPDATE"


def check() -> list[str]:
    wrong = []
    with (
        Cluster(lock_lease="2s") as c,
        c.connect() as a,
        c.connect() as b,
        ThreadPoolExecutor() as pool,
    ):
        a.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)")
        b.execute("SET daybook.wait_limit = '30s'")
        a.execute("BEGIN")
        a.execute("LOCK TABLE t")
        a.execute(f"SELECT * FROM t WHERE id = 1 {ROW_LOCK}")
        began = time.monotonic()
        write = pool.submit(b.execute, "UPDATE t SET n = 7 WHERE id = 1")
        if wait([write], timeout=4).done:
            write.result()
            wrong.append(
                f"a write passed LOCK TABLE after {time.monotonic() - began:.1f} s, and not 60"
            )
        try:
            a.execute("UPDATE t SET n = 1 WHERE id = 1")
            a.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            wrong.append(f"the holder got 40001 within its lease: {error}")
        write.result()
    return wrong


run(check)
