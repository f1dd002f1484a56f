"""A log replica with one old sealed file whose inode is corrupt now exits at every start. 0.4.0 went on serving.

Needs a C compiler. On ext4 and XFS a corrupt inode fails the lookup of its name, so `rename` onto it and `unlink`
fail as `open` does. A preloaded library does that for one inode. With CONTROL=1 only `open` fails.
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
        build = ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"]
        subprocess.run(build, input=SHIM, text=True, check=True)
        db = c.connect()
        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
        for key in range(100):
            db.execute("INSERT INTO t VALUES (%s, %b)", (key, os.urandom(100_000)))
        sick = next(name for name in c.logs if name != c.leader())
        wait_for("two sealed segments", lambda: len(list((c.dir / sick).glob("*.sealed"))) >= 2)
        c.stop(sick)
        bad = min((c.dir / sick).glob("*.sealed"))
        os.link(bad, c.scratch / "kept")  # so that no new file gets its inode
        inode = str(bad.stat().st_ino)
        for _ in range(3):
            c.start(sick, LD_PRELOAD=str(shim), BAD_INODE=inode)
            deadline = time.monotonic() + 35  # two passes of the scrub
            while c.alive(sick) and time.monotonic() < deadline:
                time.sleep(0.1)
            if c.alive(sick):
                print(sick, "is", c.status()[sick]["state"])
                return []
        return [
            f"{sick} exits after each of three starts: {c.output(sick).read_text().splitlines()[-1]}"
        ]


run(check)
