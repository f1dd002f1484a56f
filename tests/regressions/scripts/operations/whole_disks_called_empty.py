"""`status` says that whole disks are empty, and advises `restore`, when the newest sealed file cannot be opened for a while.

Needs a C compiler. All three replicas start while that one file gives an I/O error, as on shared storage. A restart without
the fault mends it. Expected: no claim that the disks are empty (P97). CONTROL=1 puts the fault on one replica only.
"""

import os
import subprocess
import time

from rig import Cluster, daybook, run, wait_for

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
  return !stat(path, &file) && file.st_ino == strtoull(getenv("BAD_INODE"), 0, 10);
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
    with Cluster(logs=3) as c:
        shim = c.scratch / "shim.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        db = c.connect()
        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
        for key in range(100):
            db.execute("INSERT INTO t VALUES (%s, %b)", (key, os.urandom(100_000)))
        wait_for(
            "sealing", lambda: all(len(list((c.dir / it).glob("*.sealed"))) >= 2 for it in c.logs)
        )
        c.stop(*c.logs)
        for name in c.logs:
            inode = max((c.dir / name).glob("*.sealed")).stat().st_ino
            is_spared = os.environ.get("CONTROL") == "1" and name != "log1"
            c.start(name, LD_PRELOAD=str(shim), BAD_INODE="0" if is_spared else str(inode))
        time.sleep(6)
        said = daybook("status", "--config", c.config).stdout
        c.kill(*c.logs)
        c.start(*c.logs)
        c.settle()
        assert c.connect().execute("SELECT count(*) FROM t").fetchone() == (100,)
        return [
            f"no row was lost, yet: {line}" for line in said.splitlines() if "empty disks" in line
        ]


run(check)
