"""In a transaction, a view of the records lacks the latest reads if the projection's own schema does not have it yet.

Steps: read, then count those reads through a view that the same transaction made or replaced, or that was made while the projection was paused.
Expected: every read that was answered before `BEGIN`. CONTROL=1 first waits for the records to commit.
"""

import os
import threading
import time

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
COUNT = "SELECT count(*) AS n FROM daybook.reads WHERE statement LIKE 'SELECT v FROM t%'"
REPLACE = f"CREATE OR REPLACE VIEW seen AS {COUNT}"
CASES = {
    "made": f"CREATE VIEW made AS {COUNT}; SELECT n FROM made",
    "replaced": f"{REPLACE}; SELECT n FROM seen",
    "written": f"{REPLACE}; INSERT INTO t SELECT 2, n FROM seen RETURNING v",
    "fetched": f"{REPLACE}; DECLARE c CURSOR FOR SELECT n FROM seen; FETCH c",
    "unapplied": "SELECT n FROM seen",
}


def check() -> list[str]:
    with Cluster(3, 2) as c, c.connect() as clerk, c.officer("synced", "proj2") as auditor:
        clerk.execute("CREATE TABLE t (k INT PRIMARY KEY, v BIGINT)")
        wrong, looks = [], 0
        for name in [*CASES] * 3:
            clerk.execute("CREATE OR REPLACE VIEW seen AS SELECT 0::bigint AS n")
            if name == "unapplied":
                c.pause("proj2")
                clerk.execute(REPLACE.encode())
            for _ in range(50):
                clerk.execute("SELECT v FROM t WHERE k = 1")
            looks += 50
            time.sleep(0.5 * CONTROL)
            resuming = threading.Timer(0.01, c.resume, ["proj2"])
            resuming.start()
            cursor = auditor.execute(f"BEGIN; {CASES[name]}".encode())
            while cursor.nextset():
                pass
            if (got := cursor.fetchall()) != [(looks,)]:
                wrong.append(f"a view that was {name} counted {got} of {looks} reads")
            auditor.execute("ROLLBACK")
            resuming.join()
        return wrong


run(check)
