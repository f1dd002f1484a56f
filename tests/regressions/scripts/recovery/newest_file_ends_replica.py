"""A log replica whose NEWEST sealed file has a corrupt inode still exits at every start.

Needs a C compiler. It is unopenable_file_ends_replica with `max` for `min`. With CONTROL=1 only `open` fails.
"""

import os
import subprocess
import time

from rig import Cluster, run, wait_for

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
        sick = next(name for name in c.logs if name != c.leader())
        wait_for("two sealed segments", lambda: len(list((c.dir / sick).glob("*.sealed"))) >= 2)
        c.stop(sick)
        bad = max((c.dir / sick).glob("*.sealed"))
        os.link(bad, c.scratch / "kept")  # so that no new file gets its inode
        for _ in range(3):
            c.start(
                sick,
                LD_PRELOAD=str(shim),
                BAD_INODE=str(bad.stat().st_ino) if bad.exists() else "0",
            )
            deadline = time.monotonic() + 10
            while c.alive(sick) and time.monotonic() < deadline:
                time.sleep(0.1)
            if c.alive(sick):
                print(sick, "is", c.status()[sick]["state"])
                return []
        return [
            f"{sick} exits after each of three starts: {c.output(sick).read_text().splitlines()[-1]}"
        ]


run(check)
