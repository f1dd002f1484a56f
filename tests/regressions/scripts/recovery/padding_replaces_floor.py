"""One start while the floor's two files take no writes leaves only zeros in both. Needs cc.

Promise: P3, P70: once a fault has passed, and the disks are whole, the data is served again.
Steps: a cluster trims, and stops. It is started once while writes to `floor` and `floor-copy` give EIO, and others succeed.
The fault passes, and it is started again.
Expected: it serves.
Got: each file was replaced, and then replaced again by one that has only its padding.
CONTROL=1 leaves out the faulty start.
"""

import os
import subprocess
import time

import psycopg
from rig import Cluster, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/floor") && !strstr(path, ".new")) return errno = EIO, -1;
  return syscall(SYS_pwrite64, fd, bytes, count, offset);
}
"""


def check() -> list[str]:
    with Cluster() as c:
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(shim := c.scratch / "shim.so")]
        subprocess.run(compiler, input=SHIM, text=True, check=True)
        Archives(c).trim()
        c.stop(*c.ports)
        if not CONTROL:
            c.start("log1", LD_PRELOAD=str(shim))
            time.sleep(2)
            c.kill("log1")
        c.start(*c.ports)

        def count() -> tuple[int] | None:
            try:
                with c.connect(connect_timeout="3") as db:
                    return db.execute("SELECT count(*) FROM filler").fetchone()
            except psycopg.Error:
                return None

        try:
            (rows,) = wait_for("an answer", count, 60)
        except TimeoutError:
            last = c.output("log1").read_text().splitlines()[-1]
            return [f"60 s after the fault, nothing is served; log1 says: {last}"]
        return [f"{rows} of 32 rows are left"] * (rows != 32)


run(check)
