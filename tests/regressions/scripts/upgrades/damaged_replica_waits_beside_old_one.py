"""While one log replica runs 0.6.0, an upgraded one with an unopenable file never comes back. Needs cc and $DAYBOOK_SIXTH.

Promise: a damaged file is replaced (guarantees; log's README: once a majority of others has synced everything).
Steps: a cluster of 0.6.0 with three log replicas. Every node but log3 is upgraded, as step 3 of operations.md advises.
log1 restarts, and gets EIO on opening its open segment. log2 and log3 are well, and have the whole log.
Expected: it sets the file aside and is sound within seconds, as in the build before. Got: it waits for ever.
CONTROL=1 upgrades log3 too.
"""

import os
import subprocess

import rig
from rig import Cluster, daybook, run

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
    new, rig.DAYBOOK = rig.DAYBOOK, os.environ["DAYBOOK_SIXTH"]
    with Cluster(logs=3) as c:
        shim, flag = c.scratch / "shim.so", c.scratch / "flag"
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(shim)]
        subprocess.run(compiler, input=SHIM, text=True, check=True)
        c.connect().execute("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
        rig.DAYBOOK = new
        for name in ["proj1", "log1", "log2"] + ["log3"] * (os.environ.get("CONTROL") == "1"):
            c.stop(name)
            c.start(name)
            c.settle()
        c.stop("log1")
        flag.touch()
        inode = max((c.dir / "log1").glob("*.open")).stat().st_ino
        c.start("log1", LD_PRELOAD=str(shim), FLAG=str(flag), BAD_INODE=str(inode))
        c.connect().execute("INSERT INTO t VALUES (2)")
        status = daybook("status", "--config", c.config, "--wait", 20)
        print(status.stdout, status.stderr)
        return ["log1 still takes no part after 20 s"] * bool(status.returncode)


run(check)
