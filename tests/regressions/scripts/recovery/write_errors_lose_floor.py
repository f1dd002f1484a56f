"""Two starts while writes to the floor fail cost a trimmed replica both copies of its floor. Needs cc.

Promise: P3, P70: once a fault has passed, and the disks are whole, the data is served again.
Steps: a cluster trims, and stops. For a while, writes to the floor's files give EIO, and the replica is started three times, as a
supervisor would. The fault passes, and it is started again. LOGS=3 does that to three replicas.
Expected: it serves, as in the build before.
Got: each start has set one sound copy of the floor aside, and failed to write another.
CONTROL=1 starts it only once during the fault.
"""

import os
import subprocess
import time

import psycopg
from rig import Cluster, daybook, run, wait_for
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
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/floor")) return errno = EIO, -1;
  return syscall(SYS_pwrite64, fd, bytes, count, offset);
}
"""


def check() -> list[str]:
    with Cluster(logs=int(os.environ.get("LOGS", "1"))) as c:
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(shim := c.scratch / "shim.so")]
        subprocess.run(compiler, input=SHIM, text=True, check=True)
        Archives(c).trim()
        time.sleep(2)
        c.stop(*c.ports)
        for _ in range(1 if CONTROL else 3):
            c.start(*c.logs, LD_PRELOAD=str(shim))
            time.sleep(2)
            c.kill(*c.logs)
        print({it.name: it.stat().st_size for it in (c.dir / "log1").glob("floor*")})
        c.start(*c.ports)

        def can_write() -> bool:
            try:
                with c.connect(connect_timeout="3") as db:
                    db.execute("INSERT INTO filler VALUES (gen_random_uuid(), '')")
            except psycopg.Error:
                return False
            return True

        try:
            wait_for("a write", can_write, 20)
        except TimeoutError:
            last = c.output("log1").read_text().splitlines()[-1]
            return [f"20 s after the fault, nothing is served; log1 says: {last}"]
        finally:
            print(
                c.output("log1").read_text()[-1200:], daybook("status", "--config", c.config).stdout
            )
        return []


run(check)
