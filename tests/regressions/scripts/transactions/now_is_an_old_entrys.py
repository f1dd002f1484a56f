"""`now()` in a query about the present is as old as the oldest entry that was still on its way.

Steps: all clocks are right. The log's disk takes 4 s over one sync (needs a C compiler), with a write waiting on it.
Three seconds in, a client asks which prescriptions are still valid. One expired two seconds before it asked.
Expected: now() is at most a second older than the request (P37), so that row is not listed. Or a refusal.
Got: now() is the time of the write that was waiting, three seconds before the request, and the row is listed.
CONTROL=1 leaves the waiting write out. The sync is as slow.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import psycopg
from rig import Cluster, run

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int late(long call, int file) {
  while (access(getenv("STALLED"), F_OK) == 0) usleep(1000);
  return syscall(call, file);
}
int fsync(int file) { return late(SYS_fsync, file); }
int fdatasync(int file) { return late(SYS_fdatasync, file); }
"""


def check() -> list[str]:
    with Cluster() as c, ThreadPoolExecutor() as pool:
        library, stalled = c.scratch / "shim.so", c.scratch / "stalled"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        c.stop("log1")
        c.start("log1", LD_PRELOAD=str(library), STALLED=str(stalled))
        c.settle()
        reader, writer = c.connect(), c.connect()
        writer.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, expires TIMESTAMPTZ); CREATE TABLE other (id INT)"
        )
        writer.execute("INSERT INTO rx VALUES (1, %s)", [datetime.now(UTC) + timedelta(seconds=2)])
        time.sleep(1)
        stalled.touch()
        if os.environ.get("CONTROL") != "1":
            pool.submit(writer.execute, "INSERT INTO other VALUES (1)")
        pool.submit(lambda: (time.sleep(4), stalled.unlink()))
        time.sleep(3)
        asked = datetime.now(UTC)
        try:
            [(now, valid)] = reader.execute("SELECT now(), count(*) FROM rx WHERE expires > now()")
        except psycopg.DatabaseError as error:
            if error.sqlstate == "YD003":
                return []
            raise
        age = (asked - now).total_seconds()
        return [
            f"now() was {age:.1f} s before the request, and {valid} expired row counted as valid"
        ] * (age > 1.2)


run(check)
