"""One slow clock dates entries wrongly, for good, while one of three log replicas is down.

Steps: three log replicas. One follower's clock is an hour behind (needs a C compiler), and the other
follower is down for 33 s. Read the clock, wait a second, and write. Bring everything back with right
clocks, and ask `AS OF TIME` of that reading.
Expected: the row as it was, or the write refused. docs/guarantees.md lets entry times be wrong only "with
two or more wrong clocks".
Got: the later write, whose `_time` is that of the last entry before the fault. Of two clocks
the leader believes the slower, whichever it is.
"""

import subprocess
import time
from datetime import UTC, datetime

import psycopg
from rig import Cluster, run

SLOW_CLOCK = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *out) {
  int result = syscall(SYS_clock_gettime, id, out);
  if (id == CLOCK_REALTIME) out->tv_sec -= 3600;
  return result;
}
"""


def check() -> list[str]:
    with Cluster(logs=3) as c:
        library = c.scratch / "slow_clock.so"
        build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
        subprocess.run(build, input=SLOW_CLOCK, text=True, check=True)
        leader = c.leader()
        slow, down = (name for name in c.logs if name != leader)
        c.kill(slow)
        c.start(slow, LD_PRELOAD=str(library))
        c.settle_with_wrong_clock()
        db = c.connect(options="-c daybook.wait_limit=10s")
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, drug TEXT)")
        db.execute("INSERT INTO rx VALUES (1, 'warfarin 50 mg')")
        c.kill(down)
        time.sleep(32)  # The leader forgets a silent peer's clock after 30 s.
        before = datetime.now(UTC)
        time.sleep(1)
        sent = datetime.now(UTC)
        try:
            [(stamp,)] = db.execute("UPDATE rx SET drug = 'warfarin 5 mg' RETURNING _time")
        except psycopg.DatabaseError as error:
            if error.sqlstate == "YD003":
                return []
            raise
        c.start(down)
        c.kill(slow)
        c.start(slow)
        c.settle()
        time.sleep(0.5)
        [(drug,)] = db.execute("SELECT drug FROM rx AS OF TIME %s", [before])
        if drug == "warfarin 50 mg":
            return []
        early = (sent - stamp).total_seconds()
        return [
            f"AS OF TIME a second before the UPDATE was sent shows it: it is dated {early:.1f} s early"
        ]


run(check)
