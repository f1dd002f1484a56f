"""History expires before its period is over, where months have different lengths.

The nodes' clocks are shifted (needs a C compiler). A row is replaced at time t. The old row must be readable
until t plus the period: "history is never kept for less than the period" (docs/schema.md).
(a) The period is '1 month 15 days'. The horizon follows by subtracting it from now, which is not the inverse of
    adding it. The row goes two days early, just after `advance_horizon` has refused the same move.
(b) The period is '1 month'. `advance_horizon` tests only the last entry that it passes. One from early on
    the 31st of January expires before one from late on the 28th, and takes it along. A leap day does the same to years.
Expected: the old row. Got: `YD002`.
"""

import contextlib
import mmap
import struct
import subprocess
import time
from datetime import UTC, datetime

import psycopg
from rig import Cluster, run

SHIFTED_CLOCK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *shift;
__attribute__((constructor)) static void start(void) {
  shift = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_SHIFT"), O_RDONLY), 0);
}
int clock_gettime(clockid_t id, struct timespec *out) {
  int result = syscall(SYS_clock_gettime, id, out);
  if (id == CLOCK_REALTIME && shift) out->tv_sec += *shift;
  return result;
}
"""
# The next January whose February has 28 days. The certificates still hold then.
YEAR = next(year for year in (datetime.now(UTC).year + 1, datetime.now(UTC).year + 2) if year % 4)
if (today := datetime.now(UTC)).year % 4 and today < datetime(today.year, 1, 20, tzinfo=UTC):
    YEAR = today.year


def lost_early(period: str, replaced: str, later: str, asked: str) -> list[str]:
    with Cluster() as c, (c.scratch / "shift").open("w+b") as file:
        library = c.scratch / "clock.so"
        build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
        subprocess.run(build, input=SHIFTED_CLOCK, text=True, check=True)
        file.truncate(8)
        shift = mmap.mmap(file.fileno(), 8)
        c.kill(*c.ports)
        c.start(*c.ports, LD_PRELOAD=str(library), CLOCK_SHIFT=file.name)
        c.settle()

        def set_clock(day_and_time: str) -> None:
            wanted = datetime.fromisoformat(f"{YEAR}-{day_and_time}Z")
            shift[:] = struct.pack("q", int(wanted.timestamp() - time.time()))

        db = c.connect()
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, drug TEXT)")
        db.execute("CALL daybook.set_retention(%s)", [period])
        [(old,)] = db.execute("INSERT INTO rx VALUES (1, 'warfarin 50 mg') RETURNING _position")
        set_clock(replaced)
        [(stamp,)] = db.execute("UPDATE rx SET drug = 'warfarin 5 mg' RETURNING _time")
        [(due,)] = db.execute("SELECT %s + %s::interval", [stamp, period])
        set_clock(later)
        [(last,)] = db.execute("INSERT INTO rx VALUES (2, 'aspirin') RETURNING _position")
        set_clock(asked)
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            db.execute("CALL daybook.advance_horizon(%s)", [last])
        time.sleep(3)
        [(now,)] = db.execute("SELECT now()")
        assert now < due
        try:
            db.execute("SELECT drug FROM rx AS OF POSITION %s", [old])
        except psycopg.DatabaseError as error:
            if error.sqlstate != "YD002":
                raise
            return [f"'{period}': a row that must be kept until {due:%F %R} is gone on {now:%F %R}"]
        return []


def check() -> list[str]:
    return [
        *lost_early(
            "1 month 15 days",
            replaced="01-25T12:00:30",
            later="01-25T12:01:30",
            asked="03-10T11:00:30",
        ),
        *lost_early(
            "1 month", replaced="01-28T23:00:30", later="01-31T00:10:30", asked="02-28T00:20:30"
        ),
    ]


run(check)
