"""A projection with one store file that cannot be removed never frees another file, so its disk only fills.

Needs a C compiler. One `.run` file has a corrupt inode. The projection rebuilds, as promised. Then 20 MB of rows are
rewritten, and the horizon advanced, six times. Expected: it takes about the room of its peer, and of that one file.
With CONTROL=1 only `open` fails.
"""

import contextlib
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
  return is_bad(path) ? (errno = EUCLEAN, -1) : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int rename(const char *from, const char *to) {
  if (!getenv("CONTROL") && (is_bad(from) || is_bad(to))) return errno = EUCLEAN, -1;
  return syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
int unlink(const char *path) {
  if (!getenv("CONTROL") && is_bad(path)) return errno = EUCLEAN, -1;
  return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}
"""


def megabytes(folder) -> int:
    total = 0
    for file in folder.glob("*.run"):
        with contextlib.suppress(OSError):
            total += file.stat().st_size
    return total >> 20


def check() -> list[str]:
    with Cluster(projections=2) as c:
        shim = c.scratch / "shim.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        db, sound, sick = c.connect(), c.dir / "proj1", c.dir / "proj2"
        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea, n int)")
        for key in range(200):
            db.execute("INSERT INTO t VALUES (%s, %b, 0)", (key, os.urandom(100_000)))
        wait_for("a flush", lambda: megabytes(sick) >= 18)
        c.stop("proj2")
        bad = max(sick.glob("*.run"), key=lambda it: it.stat().st_size)
        os.link(bad, c.scratch / "kept")  # so that no new file gets its inode
        c.start("proj2", LD_PRELOAD=str(shim), BAD_INODE=str(bad.stat().st_ino))
        time.sleep(3)
        c.settle()
        for _ in range(6):
            db.execute("UPDATE t SET n = n + 1")
            db.execute(
                f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})"
            )
            time.sleep(4)
            print(megabytes(sound), megabytes(sick))
        with contextlib.suppress(TimeoutError):
            wait_for("cleanup", lambda: megabytes(sick) <= 70, 30)
            return []
        print(daybook("status", "--config", c.config).stdout)
        return [f"proj2's files take {megabytes(sick)} MB, and proj1's {megabytes(sound)}"]


run(check)
