"""History expires before its retention period is over, near the end of a month.

Steps: every node's clock is moved alike (needs a C compiler).
1. The period is '1 month 5 days'. A row is corrected on 27 January, so its first version is due until 3 or 4 March. Ask for
   it on 1 March.
2. The period is '1 month'. A row is corrected on 30 March at 23:00. Another entry follows on 31 March at 00:30. On 30 April
   at 01:00, call advance_horizon with that later entry, and ask for the first version.
Expected: the row, both times. docs/schema.md: "history is never kept for less than the period".
Got: YD002. In 1 it is up to three days early, while advance_horizon says that the same position "is still within the
retention period". One subtracts the period from now, and the other adds it to one entry's time.
"""

import subprocess
import time
from contextlib import suppress
from datetime import UTC, datetime

import psycopg
from rig import Cluster, run

MOVED_CLOCK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *out) {
  int result = syscall(SYS_clock_gettime, id, out);
  if (id == CLOCK_REALTIME) out->tv_sec += atol(getenv("SHIFT"));
  return result;
}
"""


def on(c: Cluster, *day_and_time: int) -> psycopg.Connection:
    """Restarts the cluster at that moment of next year."""
    now = datetime.now(UTC)
    shift = datetime(now.year + 1, *day_and_time).replace(tzinfo=UTC) - now
    c.stop("proj1", "log1")
    c.start(
        "log1",
        "proj1",
        LD_PRELOAD=str(c.scratch / "clock.so"),
        SHIFT=str(int(shift.total_seconds())),
    )
    c.settle()
    return c.connect()


def write(db: psycopg.Connection, statement: str) -> int:
    db.execute(statement)
    return int(db.info.parameter_status("daybook.position") or "")


def is_kept(db: psycopg.Connection, position: int) -> bool:
    try:
        return bool(db.execute(f"SELECT * FROM rx AS OF POSITION {position}").fetchall())
    except psycopg.DatabaseError as error:
        if error.sqlstate == "YD002":
            return False
        raise


def check() -> list[str]:
    with Cluster() as c:
        build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(c.scratch / "clock.so")]
        subprocess.run(build, input=MOVED_CLOCK, text=True, check=True)
        wrong = []

        db = on(c, 1, 27, 12)
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, quantity INT)")
        first = write(db, "INSERT INTO rx VALUES (1, 30)")
        db.execute("UPDATE rx SET quantity = 60")
        with suppress(
            psycopg.DataError
        ):  # To refuse a period of both months and days is right too.
            db.execute("CALL daybook.set_retention('1 month 5 days')")
        db = on(c, 3, 1, 13)
        time.sleep(3)
        if not is_kept(db, first):
            wrong.append(
                "'1 month 5 days': a version that ended on 27 January had expired on 1 March"
            )

        db = on(c, 3, 30, 23)
        db.execute("CALL daybook.set_retention('1 month')")
        first = write(db, "UPDATE rx SET quantity = 90")
        db.execute("UPDATE rx SET quantity = 120")
        later = write(on(c, 3, 31, 0, 30), "INSERT INTO rx VALUES (2, 10)")
        db = on(c, 4, 30, 1)
        with suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            db.execute(f"CALL daybook.advance_horizon({later})")
        if not is_kept(db, first):
            wrong.append(
                "'1 month': a version that ended on 30 March at 23:00 was expired on 30 April at 01:00"
            )
        return wrong


run(check)
