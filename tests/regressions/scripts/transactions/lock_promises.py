"""Locks do not hold as docs/transactions.md says.

Steps: (1) A transaction takes LOCK TABLE on a table of 3,000 rows and reads it. Another client truncates the table and inserts.
(2) Two transactions, each inside a savepoint, deadlock on two rows.
Expected: (1) the writers wait, as they do for a table of 1,000 rows, or else the holder's COMMIT fails. (2) The second to ask
loses its locks at once.
Got: (1) both writes go through at once, and COMMIT succeeds, "proving" that the lock held. (2) The first waits out the 2 s lease.
"""

import contextlib
import threading
import time

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    wrong = []
    with Cluster(lock_lease="2s") as c, c.connect() as one, c.connect() as two:
        one.execute(
            "CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx SELECT generate_series(1, 3000)"
        )
        one.execute("BEGIN")
        one.execute("LOCK TABLE rx IN EXCLUSIVE MODE")
        one.execute("SELECT count(*) FROM rx")
        two.execute("SET daybook.wait_limit = '1s'")
        with contextlib.suppress(psycopg.Error):
            two.execute("TRUNCATE rx")
            two.execute("INSERT INTO rx VALUES (1)")
            one.execute("COMMIT")
            wrong.append(
                "a table was emptied and written under another's exclusive lock, and the holder committed"
            )
        one.execute("ROLLBACK")
        two.execute("RESET daybook.wait_limit")

        one.execute("CREATE TABLE stock (id int PRIMARY KEY); INSERT INTO stock VALUES (1), (2)")
        lock = "SELECT id FROM stock WHERE id = %s FOR UPDATE"
        for db, row in (one, 1), (two, 2):
            db.execute("BEGIN; SAVEPOINT a")
            db.execute(lock, [row])
        first = threading.Thread(target=one.execute, args=(lock, [2]))
        first.start()
        time.sleep(0.2)
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            two.execute(lock, [1])
        failed = time.monotonic()
        first.join()
        if (waited := time.monotonic() - failed) > 1.2:
            wrong.append(f"the loser of a deadlock kept its lock for {waited:.1f} s more")
        for db in one, two:
            db.execute("ROLLBACK")
    return wrong


run(check)
