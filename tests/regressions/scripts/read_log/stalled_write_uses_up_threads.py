"""While a projection's disk holds up writes, plain reads leave one stuck thread each, and after 512 all reads fail.

Needs a C compiler. A preloaded library makes writes and syncs in the data folder wait while a file exists.
Steps: stall the disk. One client sends up to 1,500 key lookups, and then one query with an argument of 8 kB. Every role has
the default mode of the read log. CONTROL=1 stalls only the syncs.
Expected: each read costs a commit, and no more (docs/read-log.md), as in the control.
Got: the process gains a thread for each lookup, up to its limit. A read then ends its connection with YD003, and so does
every later read and login, though the log takes writes.
"""

import os
import subprocess
import threading
import time

import psycopg
from rig import Cluster, run

SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hold(int file) {
  char link[64], path[4096] = {0};
  if (access(getenv("STALL"), F_OK)) return;
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FOLDER")))
    while (!access(getenv("STALL"), F_OK)) usleep(10000);
}
int fsync(int file) { hold(file); return syscall(SYS_fsync, file); }
int fdatasync(int file) { hold(file); return syscall(SYS_fdatasync, file); }
ssize_t pwrite64(int file, const void *from, size_t count, off_t at) {
  if (!getenv("CONTROL")) hold(file);
  return syscall(SYS_pwrite64, file, from, count, at);
}
"""


def check() -> list[str]:
    with Cluster() as c:
        shim, stall = c.scratch / "shim.so", c.scratch / "stall"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        c.stop("proj1")
        c.start("proj1", LD_PRELOAD=str(shim), STALL=str(stall), FOLDER=str(c.dir / "proj1") + "/")
        c.settle()
        db, other = c.connect(), c.connect()
        db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        time.sleep(0.5)
        stall.touch()
        timer = threading.Timer(60, stall.unlink)
        timer.daemon = True
        timer.start()
        wrong, count = [], 0
        try:
            for count in range(1500):
                db.execute("SELECT n FROM t WHERE id = 1")
            db.execute("SELECT length(%s)", ["x" * 8000])
        except psycopg.Error as error:
            wrong.append(f"read {count + 2} got {error.sqlstate}: {error}")
        print("threads:", len(os.listdir(f"/proc/{c.processes['proj1'].pid}/task")))
        for sql in "UPDATE t SET n = 1 WHERE id = 1", "SELECT n FROM t WHERE id = 1":
            try:
                other.execute(sql)
            except psycopg.Error as error:
                wrong.append(f"then another session's {sql} got {error.sqlstate}")
        return wrong


run(check)
