"""A dead replica vouches for a leader whose clock drifts, and outvotes the live one with the right time.

Steps: three log replicas. One follower is killed. From then on the leader's machine runs 1.5% slow, wall and monotonic
clocks alike, as while a time service slews it (needs x86-64 and a C compiler; docs/guarantees.md allows 2%). For 28 s: read the
clock, wait 150 ms, insert a row. Then ask `AS OF TIME` of each reading. CONTROL=1 leaves the follower alive.
Expected: a refused write, or a time within 100 ms. crates/log/README.md: "one wrong clock moves an entry by no more than that".
Got: rows dated up to 420 ms before they were sent, which `AS OF TIME` shows too early, for good.
"""

import mmap
import os
import struct
import subprocess
import time
from datetime import UTC, datetime

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *since;

__attribute__((constructor)) static void attach(void) {
  since = mmap(NULL, 8, PROT_READ, MAP_SHARED, open(getenv("SINCE"), O_RDONLY), 0);
}

/* Daybook reads its monotonic clock through the vDSO. Point this process's copy of that here too. */
__attribute__((constructor)) static void redirect(void) {
  unsigned char *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
  void *page = (void *)getauxval(AT_SYSINFO_EHDR), *to = clock_gettime;
  if (!entry || mprotect(page, 8192, PROT_READ | PROT_WRITE | PROT_EXEC)) abort();
  memcpy(entry, "\x48\xb8", 2), memcpy(entry + 2, &to, 8), memcpy(entry + 10, "\xff\xe0", 2); /* x86-64: jump */
}

int clock_gettime(clockid_t clock, struct timespec *out) {
  int failed = syscall(SYS_clock_gettime, clock, out);
  if (since && *since && (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME)) {
    struct timespec now = *out;
    if (clock != CLOCK_BOOTTIME) syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &now);
    int64_t lost = (now.tv_sec * 1000000000 + now.tv_nsec - *since) * 15 / 1000;
    int64_t shown = out->tv_sec * 1000000000 + out->tv_nsec - lost;
    *out = (struct timespec){shown / 1000000000, shown % 1000000000};
  }
  return failed;
}
"""


def check() -> list[str]:
    with Cluster(logs=3) as c:
        library, file = c.scratch / "shim.so", c.scratch / "since"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        file.write_bytes(bytes(8))
        since = mmap.mmap(os.open(file, os.O_RDWR), 8)
        c.stop("log1")
        c.start("log1", LD_PRELOAD=str(library), SINCE=str(file))
        c.settle()
        daybook("lead", "--config", c.config, "log1").check_returncode()
        db = c.connect(options="-c daybook.wait_limit=2s")
        db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
        if not CONTROL:
            c.kill("log3")
        since[:] = struct.pack("q", time.clock_gettime_ns(time.CLOCK_BOOTTIME))
        rows, end = [], time.monotonic() + 28
        while time.monotonic() < end:
            before = datetime.now(UTC)
            time.sleep(0.15)
            sent = datetime.now(UTC)
            try:
                [(dated,)] = db.execute("INSERT INTO rx VALUES (%s) RETURNING _time", [len(rows)])
            except psycopg.DatabaseError as error:
                if error.sqlstate not in ("YD003", "40003"):
                    raise
                break
            rows.append((before, (sent - dated).total_seconds() * 1000))
        if not CONTROL:
            c.start("log3")
        c.settle_with_wrong_clock()
        time.sleep(1)
        query = "SELECT id FROM rx AS OF TIME %s WHERE id = %s"
        shown = sum(
            bool(db.execute(query, [before, key]).fetchall())
            for key, (before, _) in enumerate(rows)
        )
        early = max(early for _, early in rows)
        print(f"{c.leader()} leads; at most {early:.0f} ms early")
        return (
            [
                f"AS OF TIME shows {shown} of {len(rows)} rows 150 ms before they were sent: up to {early:.0f} ms early"
            ]
            if shown
            else []
        )


run(check)
