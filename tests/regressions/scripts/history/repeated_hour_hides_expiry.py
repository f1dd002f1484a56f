"""history() leaves out expired versions without YD002, while the horizon is in the hour that a local clock repeats.

Steps: no fault. The nodes' clocks are set to the night on which New York's clocks go back (needs a C compiler). A row is
changed at 01:30 summer time, and again 35 and 40 minutes later, at 01:05 and 01:10 winter time. The horizon moves to the last.
Ask history() for the changes between 01:20 and 01:40, New York time.
Expected: YD002, and then the retained answer by its hint.
Got: no rows and no error.
CONTROL=1 does the same one night earlier, when the later changes are at 02:05 and 02:10. That gives YD002.
"""

import os
import struct
import subprocess
import time
from datetime import UTC, datetime, timedelta

from expiry import check_expiry
from rig import Cluster, run

SHIFTED_CLOCK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long long *shift;
__attribute__((constructor)) static void start(void) {
  shift = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SHIFT_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t id, struct timespec *out) {
  int result = syscall(SYS_clock_gettime, id, out);
  if (id == CLOCK_REALTIME && shift) out->tv_sec += *shift;
  return result;
}
"""
NOVEMBER = datetime(datetime.now(UTC).year + 1, 11, 1, 5, 30, tzinfo=UTC)
FIRST = NOVEMBER + timedelta(days=6 - NOVEMBER.weekday() - (os.environ.get("CONTROL") == "1"))
SPAN = f"BETWEEN '{FIRST:%F} 01:20' AND '{FIRST:%F} 01:40'"
QUESTIONS = [
    f"SELECT quantity FROM history('rx') WHERE _time AT TIME ZONE 'America/New_York' {SPAN}",
    f"SELECT quantity FROM history('rx') WHERE _time::timestamp {SPAN}",
]


def check() -> list[str]:
    with Cluster() as c, open(c.scratch / "shift", "wb", buffering=0) as shift:

        def set_clocks(minutes: int) -> None:
            os.pwrite(
                shift.fileno(),
                struct.pack("q", int(FIRST.timestamp() + 60 * minutes - time.time())),
                0,
            )
            time.sleep(1)

        library = c.scratch / "shifted_clock.so"
        build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
        subprocess.run(build, input=SHIFTED_CLOCK, text=True, check=True)
        c.stop(*c.projections, *c.logs)
        set_clocks(-120)
        c.start(*c.ports, LD_PRELOAD=str(library), SHIFT_FILE=shift.name)
        c.settle()
        db = c.connect(options="-c timezone=America/New_York")
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, quantity int)")
        db.execute("INSERT INTO rx VALUES (1, 30)")
        for minutes, quantity in [(0, 900), (35, 60), (40, 30)]:
            set_clocks(minutes)
            change = "UPDATE rx SET quantity = %s RETURNING _position, _time"
            [(position, when)] = db.execute(change, [quantity])
            print(f"quantity {quantity} at {when}")
        return check_expiry(db, QUESTIONS, position, [(900,)], moves=True)


run(check)
