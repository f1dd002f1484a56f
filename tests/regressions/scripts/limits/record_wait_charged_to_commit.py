"""COMMIT gets 40003 well within its wait limit, because the statement before it waited for its read's record.

Needs a C compiler. Steps: the wait limit is 3 s. Inside BEGIN, every sync on both nodes begins to take 2 s. An UPDATE is
answered after 2 s, once its record is synced. The client rests, and sends COMMIT, which needs 2 s.
Expected (P8, P54): success. The limit is "how long one statement waits in all".
Got: 40003 after 1 s. With CONTROL=1 a SHOW comes between the two, and takes the shortened limit in its place.
"""

import os
import subprocess
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SHIM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int late(long call, int file) {
  for (int n = 0; n < 20 && access(getenv("SLOW"), F_OK) == 0; n++) usleep(100000);
  return syscall(call, file);
}
int fsync(int file) { return late(SYS_fsync, file); }
int fdatasync(int file) { return late(SYS_fdatasync, file); }
"""


def check() -> list[str]:
    with Cluster() as c:
        library, slow = c.scratch / "shim.so", c.scratch / "slow"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        c.stop("proj1", "log1")
        c.start("log1", "proj1", LD_PRELOAD=str(library), SLOW=str(slow))
        c.settle()
        db = c.connect()
        db.execute("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        db.execute("SET daybook.wait_limit = '3s'; BEGIN; SELECT n FROM t WHERE k = 1")
        time.sleep(2)
        slow.touch()
        began = time.monotonic()
        db.execute("UPDATE t SET n = 1 WHERE k = 1")
        assert time.monotonic() - began > 1.5, "the UPDATE did not wait for its record"
        slow.unlink()
        time.sleep(3)  # Nothing is queued for the disks now.
        if CONTROL:
            db.execute("SHOW daybook.wait_limit")
        slow.touch()
        began = time.monotonic()
        try:
            db.execute("COMMIT")
        except psycopg.Error as error:
            if (took := time.monotonic() - began) < 2.9:
                return [f"COMMIT got {error.sqlstate} after {took:.1f} s of a limit of 3 s"]
        return []


run(check)
