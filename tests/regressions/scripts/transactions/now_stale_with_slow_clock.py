"""On a quiet cluster, one projection with a slow clock answers about the present with an old `now()`.

Steps: every log replica's clock is right, and proj2's is ten minutes slow. A prescription expires in three seconds.
Nothing is written for eight. An open session on proj2 then asks for `now()`, and for the prescriptions still valid.

Expected (P37): in a query about the present, `now()` is at most a second old. guarantees.md lets wrong clocks cost
something only if there are two or more.
Got: `now()` is the time of the last entry, eight seconds ago, and the expired prescription is listed as valid.

CONTROL=1 leaves proj2's clock right.
"""

import os
import subprocess
import time

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SLOW_CLOCK = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *out) {
  int result = syscall(SYS_clock_gettime, id, out);
  if (id == CLOCK_REALTIME) out->tv_sec -= 600;
  return result;
}
"""


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        if not CONTROL:
            library = c.scratch / "slow_clock.so"
            subprocess.run(
                ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library],
                input=SLOW_CLOCK,
                text=True,
                check=True,
            )
            c.stop("proj2")
            c.start("proj2", LD_PRELOAD=str(library))
            c.settle()
        writer, reader = c.connect("proj1"), c.connect("proj2")
        writer.execute("CREATE TABLE rx (id INT PRIMARY KEY, expires TIMESTAMPTZ)")
        writer.execute("INSERT INTO rx VALUES (1, now() + interval '3 seconds')")
        time.sleep(8)
        asked = time.time()
        [(now, valid)] = reader.execute("SELECT now(), count(*) FROM rx WHERE expires > now()")
        age = asked - now.timestamp()
        return (
            [f"now() was {age:.1f} s old, and {valid} expired prescription was valid"]
            if age > 1.2
            else []
        )


run(check)
