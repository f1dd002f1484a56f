"""`status --wait` exits with 0 when the certificates have expired and no client can connect.

Steps: move the clocks of the nodes and of the commands on by 740 days (needs a C compiler). Run `daybook sql`, then
`status --wait`.
Expected: `status --wait` fails, or says that the certificates have expired.
Got: `daybook sql` is refused for an expired certificate. `status --wait` exits with 0, with every node `serving`.
CONTROL=1 moves the clocks by 720 days.
"""

import os
import subprocess
import time

from rig import Cluster, daybook, run

DAYS = 720 if os.environ.get("CONTROL") == "1" else 740
SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *out) {
  int result = syscall(SYS_clock_gettime, id, out);
  if (id == CLOCK_REALTIME && access(getenv("LATER"), F_OK) == 0) out->tv_sec += DAYS * 86400L;
  return result;
}
"""


def preload(c: Cluster) -> None:
    build = ["cc", "-shared", "-fPIC", f"-DDAYS={DAYS}", "-xc", "-", "-o", c.scratch / "later.so"]
    subprocess.run(build, input=SHIM, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(c.scratch / "later.so"), LATER=str(c.scratch / "later"))


def check() -> list[str]:
    with Cluster(before_start=preload) as c:
        (c.scratch / "later").touch()
        time.sleep(1)
        if daybook("sql", "--config", c.config, "SELECT 1").returncode == 0:
            return []
        status = daybook("status", "--config", c.config, "--wait", 5)
        if status.returncode != 0 or "expired" in status.stdout:
            return []
        return [
            f"no client can connect, and status --wait exits with 0: {status.stdout.splitlines()[-2]}"
        ]


run(check)
