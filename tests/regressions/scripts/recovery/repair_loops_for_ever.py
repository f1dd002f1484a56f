"""A log replica fetches and rewrites a sealed file that it cannot replace several times a second, for ever.

Needs a C compiler. One old sealed file of about 4 MB has a corrupt inode, and the cluster is idle.
Expected: retries back off. Got: about 280 MB written and synced in 20 s. With CONTROL=1 only `open` fails.
"""

import os
import re
import subprocess
import time
from pathlib import Path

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
        for key in range(300):
            db.execute("INSERT INTO t VALUES (%s, %b)", (key, os.urandom(100_000)))
        sick = next(name for name in c.logs if name != c.leader())
        wait_for("three sealed segments", lambda: len(list((c.dir / sick).glob("*.sealed"))) >= 3)
        c.stop(sick)
        bad = sorted((c.dir / sick).glob("*.sealed"))[1]
        os.link(bad, c.scratch / "kept")  # so that no new file gets its inode
        c.start(sick, LD_PRELOAD=str(shim), BAD_INODE=str(bad.stat().st_ino))
        counts = Path(f"/proc/{c.processes[sick].pid}/io")
        time.sleep(10)
        before = int(re.search(r"wchar: (\d+)", counts.read_text())[1])
        time.sleep(20)
        written = int(re.search(r"wchar: (\d+)", counts.read_text())[1]) - before
        times = written // (c.scratch / "kept").stat().st_size
        return [f"idle {sick} wrote {written >> 20} MB in 20 s: the file, {times} times"] * (
            times > 10
        )


run(check)
