"""One of three log replicas cannot open its `vote`, and later its open segment. Expected: it starts, and its peers mend it.
Needs a C compiler. CONTROL=1 lets it open them.
"""

import os
import subprocess
import time

from rig import Cluster, run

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
"""


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3) as c:
        shim = c.scratch / "shim.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        for pattern in "vote", "*.open":
            c.stop("log3")
            bad = max((c.dir / "log3").glob(pattern))
            c.start(
                "log3", LD_PRELOAD=str(shim), BAD_INODE="0" if CONTROL else str(bad.stat().st_ino)
            )
            deadline = time.monotonic() + 10
            while c.alive("log3") and time.monotonic() < deadline:
                time.sleep(0.1)
            if not c.alive("log3"):
                wrong.append(f"log3 exits: {c.output('log3').read_text().splitlines()[-1]}")
            elif (node := c.status()["log3"])["state"] != "serving":
                wrong.append(f"log3 is {node['state']}: {node['problem']}")
    return wrong


run(check)
