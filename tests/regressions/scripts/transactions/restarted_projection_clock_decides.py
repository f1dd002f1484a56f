"""A projection that starts while the log's clocks have no majority trusts its own, and shows a role expired rows (the rest of W210).

Steps: log3 is down. The machine of log2 and proj2 restarts with its clock an hour behind (needs a C compiler).
A policy is `USING (until > now())`. Row 1 expired ten minutes ago.
Expected: proj2 hides row 1, as proj1 does, or refuses (P181, P37).
Got: it shows row 1, and `now()` is an hour before the entry that it reads.
CONTROL=1 leaves log3 up.
"""

import os
import struct
import subprocess
import time
from typing import Any

import psycopg
from rig import Cluster, run, wait_for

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
SETUP = """CREATE TABLE consent (id int PRIMARY KEY, until timestamptz);
    INSERT INTO consent VALUES (1, now() - interval '10 min'), (2, now() + interval '10 min');
    CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON consent TO clerk;
    ALTER TABLE consent ENABLE ROW LEVEL SECURITY;
    CREATE POLICY valid ON consent USING (until > now())"""


def visible(c: Cluster, name: str) -> list[Any]:
    def connect() -> psycopg.Connection[Any] | None:
        try:
            return c.connect(name, user="clerk", password="pw")
        except psycopg.OperationalError:
            return None

    try:
        return list(wait_for(name, connect, 20).execute("SELECT id FROM consent"))
    except (psycopg.Error, TimeoutError):
        return []


def check() -> list[str]:
    with Cluster(3, 2) as c:
        library, shift = c.scratch / "shifted_clock.so", c.scratch / "shift"
        build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
        subprocess.run(build, input=SHIFTED_CLOCK, text=True, check=True)
        shift.write_bytes(struct.pack("q", -3600))
        c.connect().execute(SETUP)
        if os.environ.get("CONTROL") != "1":
            c.kill("log3")
        c.kill("log2", "proj2")
        time.sleep(8)
        c.start("log2", "proj2", LD_PRELOAD=str(library), SHIFT_FILE=str(shift))
        seen = {name: visible(c, name) for name in ("proj2", "proj1")}
        print(seen)
        return [
            f"{name} shows the expired row: {rows}" for name, rows in seen.items() if (1,) in rows
        ]


run(check)
