"""A lock_timeout that ROLLBACK TO has undone still governs a COMMIT that is sent with it.

Expected: the COMMIT waits for the lock and succeeds, since lock_timeout is 0 again.
Got: 55P03, and the transaction is lost. CONTROL=1 sets no timeout.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other, ThreadPoolExecutor() as pool:
        db.execute("CREATE TABLE l (id INT PRIMARY KEY)")
        db.execute("SET daybook.wait_limit = '60s'")
        other.execute("BEGIN; LOCK TABLE l")
        db.execute("BEGIN; INSERT INTO l VALUES (1); SAVEPOINT s")
        if not os.environ.get("CONTROL"):
            db.execute("SET LOCAL lock_timeout = '10ms'")
        commit = pool.submit(db.execute, "ROLLBACK TO s; COMMIT")
        time.sleep(2)
        other.execute("ROLLBACK")
        error = commit.exception()
        db.execute("ROLLBACK")
        return [f"expected the commit to wait and succeed, got: {error}"] if error else []


run(check)
