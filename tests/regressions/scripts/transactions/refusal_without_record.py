"""The YD003 that ends a connection is not recorded, so the read log shows a read that was refused as answered.

Needs a C compiler. Steps: the projection's syncs stall, and the log replica is paused, for a few seconds. A read AS OF
waits for its record, and its connection ends with YD003. Both faults end.
Expected (P87): a refusal with YD003 in daybook.reads.
With CONTROL=1 the syncs do not stall, and the read has no clause. It gets YD003 for the paused log, which is recorded.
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
  while (access(getenv("STALLED"), F_OK) == 0) usleep(1000);
  return syscall(call, file);
}
int fsync(int file) { return late(SYS_fsync, file); }
int fdatasync(int file) { return late(SYS_fdatasync, file); }
"""


def check() -> list[str]:
    with Cluster() as c:
        library, stalled = c.scratch / "shim.so", c.scratch / "stalled"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        c.stop("proj1")
        c.start("proj1", LD_PRELOAD=str(library), STALLED=str(stalled))
        c.settle()
        db = c.connect()
        db.execute("CREATE TABLE t (k int); INSERT INTO t VALUES (1)")
        clause = "" if CONTROL else f"AS OF POSITION {db.info.parameter_status('daybook.position')}"
        db.execute("SET daybook.wait_limit = '1s'; SELECT 1")
        time.sleep(1)
        if not CONTROL:
            stalled.touch()
        c.pause("log1")
        try:
            db.execute(f"SELECT k FROM t {clause}")
            raise AssertionError("expected YD003")
        except psycopg.Error as error:
            assert error.sqlstate == "YD003", error
        stalled.unlink(missing_ok=True)
        c.resume("log1")
        time.sleep(4)
        sql = "SELECT kind, sqlstate FROM daybook.reads WHERE kind = 'refusal' OR statement LIKE 'SELECT k FROM%'"
        found = c.connect().execute(sql).fetchall()
        return (
            []
            if ("refusal", "YD003") in found
            else [f"the client got YD003, and the read log has {found}"]
        )


run(check)
