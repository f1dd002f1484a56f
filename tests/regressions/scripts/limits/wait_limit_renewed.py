"""The change feed, `daybook.log`, checkpoints, receipts and a read's record each take the whole wait limit again.

Steps: with `daybook.wait_limit = '3s'`, the only log replica is paused and a statement is sent. The replica runs
again after 2.7 s, just long enough to give a commit point, and is paused again before the statement, which sleeps
for 0.3 s, asks it for entries or a root. Last, with the replica paused and the projection's syncs stalled (needs a
C compiler), an UPDATE ... RETURNING waits for its commit, and then for its record.

Expected: an answer or YD003 after about 3.3 s. The limit is "how long one statement waits in all"
(docs/transactions.md), and "all of its waits now share that limit" (CHANGELOG.md).
Got: YD003 after 6 s each time, which says "waited 3s".
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import MODES, Cluster, run

LIMIT, SLEEP = 3.0, 0.3
AFTER_A_SLEEP = f"SELECT CASE WHEN pg_sleep({SLEEP})::text = '' THEN ({{}}) END"
STATEMENTS = (
    "SELECT count(*) FROM daybook.changes(0, 't')",
    "SELECT count(hash) FROM daybook.log",
    "SELECT daybook.checkpoint()",
    "SELECT daybook.receipt('SELECT 1', '{}', NULL)",
)
SHIM = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int stalled(long call, int file) {
  while (access(getenv("STALL"), F_OK) == 0) usleep(10000);
  return syscall(call, file);
}
int fsync(int file) { return stalled(SYS_fsync, file); }
int fdatasync(int file) { return stalled(SYS_fdatasync, file); }
"""


def stall_syncs_while(c: Cluster, flag: str) -> None:
    shim = c.scratch / "shim.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True
    )
    c.stop("proj1")
    c.start("proj1", LD_PRELOAD=str(shim), STALL=flag)
    c.settle()


def timed(db: psycopg.Connection, sql: str) -> tuple[float, str]:
    start, got = time.monotonic(), "an answer"
    try:
        db.execute(sql.encode())
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error.diag.message_primary}"
    return time.monotonic() - start - SLEEP, got


def check(mode: str) -> list[str]:
    results = {}
    with Cluster() as c, ThreadPoolExecutor() as pool:
        stall_syncs_while(c, str(flag := c.scratch / "stall"))
        # A strict role could spend its whole limit on its record, and never reach the second wait.
        # But its record's commit is one more wait that must share the limit.
        db = c.officer(mode, options=f"-c daybook.wait_limit={LIMIT}s")
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
        for n, sql in enumerate(STATEMENTS):
            db.execute("INSERT INTO t VALUES (%s, 0)", [n])
            c.pause("log1")
            asked = pool.submit(timed, db, AFTER_A_SLEEP.format(sql))
            time.sleep(LIMIT * 0.9)
            c.resume("log1")
            time.sleep(SLEEP / 2)
            c.pause("log1")
            results[sql] = asked.result()
            c.resume("log1")
            time.sleep(1)
        flag.touch()
        c.pause("log1")
        sql = "UPDATE t SET v = 1 WHERE id = 0 RETURNING v"
        results[sql] = timed(db, sql)
    late = {f"{mode}: {sql}": result for sql, result in results.items() if result[0] > LIMIT + 1.5}
    return [
        f"{sql} waited {waited:.1f} s under a limit of {LIMIT} s, and got {got}"
        for sql, (waited, got) in late.items()
    ]


run(lambda: [line for mode in MODES for line in check(mode)])
