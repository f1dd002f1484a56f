"""`status --wait` passes though the two followers' clocks disagree, and stopping the leader then fails every write (P74).

Needs a C compiler. log1 leads. log2 is 150 ms fast and log3 150 ms slow. CONTROL=1 makes both fast.
Expected: `--wait` fails, as it needs "the replicas that would be left ... to agree on the time", or writes go on.
"""

import os
import subprocess
import time

import psycopg
from rig import Cluster, daybook, run

SHIM = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *out) {
  int result = syscall(SYS_clock_gettime, id, out);
  if (id == CLOCK_REALTIME) {
    long long t = out->tv_sec * 1000000000LL + out->tv_nsec + atoll(getenv("SKEW_MS")) * 1000000;
    out->tv_sec = t / 1000000000, out->tv_nsec = t % 1000000000;
  }
  return result;
}
"""


def check() -> list[str]:
    with Cluster(logs=3) as c:
        shim = c.scratch / "shim.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        db = c.connect(options="-c daybook.wait_limit=10s")
        db.execute("CREATE TABLE t (id int)")
        for name, skew in (
            ("log2", 150),
            ("log3", 150 if os.environ.get("CONTROL") == "1" else -150),
        ):
            c.stop(name)
            c.start(name, LD_PRELOAD=str(shim), SKEW_MS=str(skew))
            c.settle_with_wrong_clock()
            daybook("lead", "--config", c.config, "log1").check_returncode()
        time.sleep(2)
        db.execute("INSERT INTO t VALUES (0)")
        waited = daybook("status", "--config", c.config, "--wait", 5)
        print(waited.stdout)
        if waited.returncode:
            return []
        c.stop("log1")
        time.sleep(6)  # A silent peer's clock counts for five seconds.
        try:
            db.execute("INSERT INTO t VALUES (1)")
        except psycopg.DatabaseError as error:
            return [
                f"--wait passed, log1 was stopped, and a write gets {error.sqlstate}: {str(error).splitlines()[0]}"
            ]
        return []


run(check)
