"""After one replica's fast clock has been corrected, a fast leader dates entries more than 100 ms ahead.

Steps: three log replicas, with a preloaded library that moves their clocks (needs a C compiler). Ten times over, a
follower's clock jumps a second ahead and is set right again. Only then does the leader's jump ahead, so at most one
clock is ever wrong. Rows are written, and each one's `_time` is compared with when it was acknowledged.
CONTROL=1 leaves the follower's clock alone.
Expected: at most 100 ms ahead. docs/guarantees.md: entry times "stay within 100 ms of the median of the replicas".
Got: up to about 118 ms ahead.
"""

import mmap
import os
import struct
import subprocess
import time

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *ahead;

__attribute__((constructor)) static void attach(void) {
  ahead = mmap(NULL, 8, PROT_READ, MAP_SHARED, open(getenv("AHEAD"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  int failed = syscall(SYS_clock_gettime, clock, time);
  if (ahead && clock == CLOCK_REALTIME) time->tv_sec += *ahead;
  return failed;
}
"""


def check() -> list[str]:
    with Cluster(logs=3) as c:
        (c.scratch / "shim.c").write_text(SHIM)
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", c.scratch / "shim.so", c.scratch / "shim.c"],
            check=True,
        )
        clocks = {}
        for name in c.logs:
            file = c.scratch / f"{name}.ahead"
            file.write_bytes(bytes(8))
            clocks[name] = mmap.mmap(os.open(file, os.O_RDWR), 8)
            c.stop(name)
            c.start(name, LD_PRELOAD=str(c.scratch / "shim.so"), AHEAD=str(file))
            c.settle()

        def set_ahead(name: str, seconds: int) -> None:
            clocks[name][:] = struct.pack("q", seconds)
            time.sleep(0.3)

        db, acknowledged = c.connect(), []
        db.execute("CREATE TABLE t (id int)")
        for _ in range(10):
            daybook("lead", "--config", c.config, "log1").check_returncode()
            set_ahead("log2", 0 if CONTROL else 1)
            set_ahead("log2", 0)
            set_ahead("log1", 1)
            for _ in range(30):
                db.execute("INSERT INTO t VALUES (%s)", (len(acknowledged),))
                acknowledged.append(time.time())
            set_ahead("log1", 0)
        ahead = [
            (at.timestamp() - acknowledged[key]) * 1000
            for key, at in db.execute("SELECT id, _time FROM t")
        ]
        print(f"at most {max(ahead):.1f} ms ahead")
        over = sum(it > 101 for it in ahead)
        return (
            [f"{over} of {len(ahead)} entries are dated up to {max(ahead):.0f} ms ahead"]
            if over
            else []
        )


run(check)
