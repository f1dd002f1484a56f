"""One of the floor's two copies has a corrupt inode. A running replica exits, and a lone one never starts again.

Needs a C compiler.
Promise: P120, a file that can be neither replaced nor removed stops no node, unless it is an open segment.
Steps: a cluster trims. `floor-copy` then gives EUCLEAN to open, unlink and rename, while `floor` is whole.
The lone replica is restarted. Of three, one meets the fault while it runs. CONTROL=1 spoils no file.
Expected: the replica does without that copy, as it does if the copy is missing or has wrong bytes.
Got: it exits with "cannot open floor-copy: Structure needs cleaning". The lone one does so at every start.
"""

import os
import subprocess
import time

from rig import Cluster, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"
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
  struct stat file, bad;
  return !stat(path, &file) && !stat(getenv("BAD_LINK"), &bad) && file.st_ino == bad.st_ino && file.st_dev == bad.st_dev;
}
int open64(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  return is_bad(path) ? (errno = EUCLEAN, -1) : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int unlink(const char *path) {
  return is_bad(path) ? (errno = EUCLEAN, -1) : syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}
int rename(const char *from, const char *to) {
  if (is_bad(from) || is_bad(to)) return errno = EUCLEAN, -1;
  return syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
"""


def check_with(logs: int) -> list[str]:
    with Cluster(logs=logs) as c:
        shim, link = c.scratch / "shim.so", c.scratch / "bad"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        env = {"LD_PRELOAD": str(shim), "BAD_LINK": str(link)}
        c.stop("log1")
        c.start("log1", **env)
        c.settle()
        archives = Archives(c)
        archives.trim()
        before = archives.floors()[0]
        if not CONTROL:
            link.hardlink_to(c.dir / "log1" / "floor-copy")
        if logs == 1:
            c.stop("log1")
            c.start("log1", **env)
            time.sleep(3)
        else:
            archives.fill(40)
            wait_for(
                "the next floor",
                lambda: (
                    not c.alive("log1")
                    or c.status()["log1"].get("trim", {}).get("floor_position", 0) > before
                ),
            )
        if c.alive("log1"):
            return []
        errors = [line for line in c.output("log1").read_text().splitlines() if "error" in line]
        return [f"log1 of {logs} exits: {errors[-1:]}"]


run(lambda: check_with(1) + check_with(3))
