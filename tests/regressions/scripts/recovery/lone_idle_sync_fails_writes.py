"""On a slow disk, a lone log replica's idle write now takes three syncs, and a client's write that meets it fails. Needs cc.

Steps: each sync of log1 takes 1.4 s. One client inserts a row, and rests 2 s, six times.
Expected: every insert commits within the wait limit, as before (at most 2.7 s).
Got: every second one gets 40003. CONTROL=1 does not rest, so the log is never idle.
"""

import os
import subprocess
import time

import psycopg
from rig import Cluster, run

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void linger(void) { if (access(getenv("SLOW"), F_OK) == 0) usleep(1400000); }
int fsync(int fd) { linger(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { linger(); return syscall(SYS_fdatasync, fd); }
"""


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        shim, flag = c.scratch / "slow.so", c.scratch / "slow"
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(shim)]
        subprocess.run(compiler, input=SLOW_DISK, text=True, check=True)
        c.stop("log1")
        c.start("log1", LD_PRELOAD=str(shim), SLOW=str(flag))
        c.settle()
        db = c.connect()
        db.execute("CREATE TABLE t (id int)")
        flag.touch()
        for n in range(6):
            try:
                db.execute("INSERT INTO t VALUES (1)")
            except psycopg.DatabaseError as error:
                wrong.append(f"insert {n} got {error.sqlstate}")
            time.sleep(0 if os.environ.get("CONTROL") == "1" else 2)
    return wrong


run(check)
