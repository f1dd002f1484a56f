"""A write that has lost one conflict ignores lock_timeout.

Steps: an UPDATE with lock_timeout = 3s waits for a row's locker, who writes the row and commits. By then another
has queued for LOCK TABLE, and keeps that for 12 s.
Expected: 55P03 while the table is still locked.
Got: the UPDATE waits for the whole lock, and commits. CONTROL=1: the table is locked before the UPDATE is sent.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from rig import Cluster, run

UPDATE = "UPDATE l SET s = s || 'x' WHERE id = 1"


def check() -> list[str]:
    with Cluster() as c, ThreadPoolExecutor() as pool:
        db, first, second = c.connect(), c.connect(), c.connect()
        db.execute("CREATE TABLE l (id INT PRIMARY KEY, s TEXT); INSERT INTO l VALUES (1, '')")
        db.execute("SET daybook.wait_limit = '60s'; SET lock_timeout = '3s'")
        if os.environ.get("CONTROL"):
            second.execute("BEGIN; LOCK TABLE l")
            update = pool.submit(db.execute, UPDATE)
        else:
            first.execute("BEGIN; SELECT * FROM l WHERE id = 1 FOR UPDATE")
            first.execute("UPDATE l SET s = s || 'b' WHERE id = 1")
            update = pool.submit(db.execute, UPDATE)
            time.sleep(0.3)
            lock = pool.submit(second.execute, "BEGIN; LOCK TABLE l")
            time.sleep(0.3)
            first.execute("COMMIT")
            lock.result()
        has_ended = bool(wait([update], 12).done)
        second.execute("ROLLBACK")
        outcome = update.exception() or "success"
        return (
            []
            if has_ended
            else [f"with lock_timeout = 3s it waited 12 s for a lock, then: {outcome}"]
        )


run(check)
