"""After a cursor WITH HOLD, a write of many rows waits for locks on rows that it does not touch, and ends them.

Steps: A holds odd rows FOR UPDATE. B, in a block, declares a cursor WITH HOLD on another table, as psqlODBC's UseDeclareFetch=1 does, and
updates 5,000 even rows. A then writes its row and commits.
Expected (P19, P11): nobody waits and both commit. Got: B waits out A's lease, and A gets 40001.
CONTROL=1 leaves out WITH HOLD.
"""

import os
import time

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster(lock_lease="2s") as c, c.connect() as a, c.connect() as b:
        a.execute("CREATE TABLE stock (k INT PRIMARY KEY, n INT); CREATE TABLE other (k INT)")
        a.execute("INSERT INTO stock SELECT generate_series(1, 10000), 0")
        hold = "" if os.environ.get("CONTROL") == "1" else "WITH HOLD"
        b.execute(f"BEGIN; DECLARE c CURSOR {hold} FOR SELECT k FROM other")
        a.execute("BEGIN; SELECT n FROM stock WHERE k IN (101, 103) FOR UPDATE")
        start = time.monotonic()
        b.execute("UPDATE stock SET n = 1 WHERE k % 2 = 0")
        b.execute("COMMIT")
        waited = time.monotonic() - start
        try:
            a.execute("UPDATE stock SET n = 7 WHERE k = 101")
            a.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            a.execute("ROLLBACK")
            return [
                f"the write of other rows took {waited:.1f} s, and the holder got 40001: {error.diag.message_primary}"
            ]
        return []


run(check)
