"""Passing open errors on three replicas in turn lose acknowledged writes, though no disk loses a byte. Needs cc.

Promise: P1. Steps: five log replicas. log4 and log5 are down while 50 rows are acknowledged. All machines reboot, and log5 stays down, so
nobody is elected. log1, log2 and log3 are started in turn, each while it gets EIO on opening its open segment. The fault passes, and log5 starts.
Expected: all 50 rows, as in the build before. Got: none. Each set its segment aside, counting those that had already done so.
CONTROL=1 has no fault.
"""

import os
import shutil
import subprocess
import time

import psycopg
from rig import Cluster, daybook, run, wait_for
from trimming import FILL

CONTROL = os.environ.get("CONTROL") == "1"
LOGS = 5
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_bad(const char *path) {
  struct stat file;
  return !access(getenv("FLAG"), F_OK) && !stat(path, &file) && file.st_ino == strtoull(getenv("BAD_INODE"), 0, 10);
}
int open64(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  return is_bad(path) ? (errno = EIO, -1) : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


def check() -> list[str]:
    with Cluster(logs=LOGS, projections=2) as c:
        shim, flag, half = c.scratch / "shim.so", c.scratch / "flag", LOGS // 2
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(shim)]
        subprocess.run(compiler, input=SHIM, text=True, check=True)
        faulty, emptied, behind = c.logs[:half], c.logs[half], c.logs[half + 1 :]
        with c.connect() as db:
            db.execute("CREATE TABLE t (id int)")
            # A replica with no sealed segment would be left empty, and then nobody is ever elected.
            db.execute("CREATE TABLE filler (id UUID PRIMARY KEY, text TEXT)")
            if not os.environ.get("YOUNG"):
                for _ in range(8):
                    db.execute(FILL)
                wait_for("seals", lambda: all(any((c.dir / it).glob("*.sealed")) for it in c.logs))
            c.settle()
            c.stop(*behind, "proj2")
            for n in range(50):
                db.execute("INSERT INTO t VALUES (%s)", [n])
            acknowledged = int(db.info.parameter_status("daybook.position"))
        c.stop("proj1", *faulty, emptied)
        shutil.rmtree(c.markers)
        c.markers.mkdir(0o700)
        if not CONTROL:
            flag.touch()

        def bad(name):
            c.start(
                name,
                LD_PRELOAD=str(shim),
                FLAG=str(flag),
                BAD_INODE=str(max((c.dir / name).glob("*.open")).stat().st_ino),
            )

        c.start("log2", "log3", "log4")
        bad("log1")
        time.sleep(8)
        for n in ("log2", "log3"):
            c.stop(n)
            bad(n)
            time.sleep(8)
        flag.unlink(missing_ok=True)
        c.start("log5", "proj2")
        c.start("proj1")

        def count() -> tuple[int] | None:
            try:
                with c.connect("proj2", connect_timeout="3") as db:
                    return db.execute("SELECT count(*) FROM t").fetchone()
            except psycopg.Error:
                return None

        try:
            (rows,) = wait_for("an answer", count, 30)
        except TimeoutError:
            return ["30 s after the fault has passed, nothing is served"]
        finally:
            time.sleep(2)
            print(daybook("status", "--config", c.config).stdout)
            print("set aside:", [str(it.relative_to(c.dir)) for it in c.dir.glob("log*/*.aside")])
        with c.connect("proj2") as db:
            db.execute("INSERT INTO t VALUES (-1)")
            at = db.info.parameter_status("daybook.position")
        line = f"{rows} of 50 rows that were acknowledged up to position {acknowledged}; the next write gets {at}"
        print(line)
        return [line] * (rows != 50)


run(check)
