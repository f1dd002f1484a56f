"""A replica gives up a segment that will not open while only the leader has its writes. Needs cc.

Promise: P1, a write is saved while a majority of the log replicas keeps its disks. Here only one disk is lost.
Steps: three log replicas. log3's disk is full while 50 rows are acknowledged. log2 restarts, and for 8 seconds gets EIO when it
opens its open segment, and has no room for another. Then log1's disk is replaced by an empty one, and the faults pass.
Expected: all 50 rows, since no byte of log2 is damaged.
Got: log2 took the confirmed log3 for a holder, and set its segment aside. log3's short log is elected.
CONTROL=1 lets log2 open its segment.
"""

import os
import shutil
import subprocess
import time

import psycopg
from rig import Cluster, daybook, run, wait_for
from trimming import FILL

CONTROL = os.environ.get("CONTROL") == "1"
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_on(void) { return !access(getenv("FLAG"), F_OK); }
int open64(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  struct stat file;
  if (is_on() && !stat(path, &file) && file.st_ino == strtoull(getenv("BAD_INODE"), 0, 10)) return errno = EIO, -1;
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  if (is_on() && readlink(link, path, sizeof path - 1) > 0 && (strstr(path, ".open") || strstr(path, "/spare")))
    return errno = ENOSPC, -1;
  return syscall(SYS_pwrite64, fd, bytes, count, offset);
}
"""


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        shim, flag = c.scratch / "shim.so", c.scratch / "flag"
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(shim)]
        subprocess.run(compiler, input=SHIM, text=True, check=True)
        with c.connect() as db:
            db.execute("CREATE TABLE t (id int)")
            # A replica with no sealed segment would be left empty, and then nobody is ever elected.
            db.execute("CREATE TABLE filler (id UUID PRIMARY KEY, text TEXT)")
            for _ in range(8):
                db.execute(FILL)
        wait_for("seals", lambda: all(any((c.dir / it).glob("*.sealed")) for it in c.logs))
        c.stop("log3")
        c.start("log3", LD_PRELOAD=str(shim), FLAG=str(flag), BAD_INODE="0")
        c.settle()
        daybook("lead", "--config", c.config, "log1").check_returncode()
        c.stop("proj2")
        flag.touch()
        with c.connect() as db:
            for n in range(50):
                db.execute("INSERT INTO t VALUES (%s)", [n])
        c.stop("proj1", "log2")
        inode = max((c.dir / "log2").glob("*.open")).stat().st_ino
        fault = {"LD_PRELOAD": str(shim), "FLAG": str(flag), "BAD_INODE": str(inode)}
        c.start("log2", **({} if CONTROL else fault))
        time.sleep(8)
        c.kill(*c.logs)
        shutil.rmtree(c.dir / "log1")
        c.start(*c.logs, "proj2")

        def count() -> tuple[int] | None:
            try:
                with c.connect("proj2", connect_timeout="3") as db:
                    return db.execute("SELECT count(*) FROM t").fetchone()
            except psycopg.Error:
                return None

        (rows,) = wait_for("an answer", count, 60)
        aside = [it.name for it in c.dir.glob("log2/*.aside")]
        return [f"{rows} of 50 acknowledged rows are left; log2 has {aside}"] * (rows != 50)


run(check)
