"""A projection whose disk hangs while the log is away refuses requests, and once killed leaves neither records of them nor a gap.

Needs a C compiler. Expected (P87): those refusals in daybook.reads, or a gap. With CONTROL=1 the disk works.
"""

import os
import subprocess
import time

import psycopg
from rig import Cluster, run

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
  while (access(getenv("HUNG"), F_OK) == 0) usleep(10000);
  return syscall(SYS_pwrite64, file, bytes, count, at);
}
"""


def check() -> list[str]:
    with Cluster() as c:
        library, hung = c.scratch / "shim.so", c.scratch / "hung"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        c.stop("proj1")
        c.start("proj1", LD_PRELOAD=str(library), HUNG=str(hung))
        c.settle()
        db = c.connect()
        db.execute("CREATE TABLE t (v text)")
        db.execute("SET daybook.wait_limit = '1s'")
        time.sleep(1)
        c.kill("log1")
        if os.environ.get("CONTROL") != "1":
            hung.touch()
        codes = []
        for _ in range(3):
            try:
                db.execute("SELECT v FROM t")
            except psycopg.Error as error:
                codes += [error.sqlstate] if error.sqlstate else []
        assert codes
        time.sleep(1)
        c.kill("proj1")
        c.start("log1", "proj1")
        c.settle()
        db = c.connect()
        db.execute("SELECT count(*) FROM t")
        found = db.execute(
            "SELECT coalesce(sqlstate, kind) FROM daybook.reads WHERE kind IN ('refusal', 'gap')"
        )
        recorded = [code for (code,) in found]
        if "gap" in recorded or len(recorded) >= len(codes):
            return []
        return [f"the client got {codes}, and the read log has {recorded} and no gap"]


run(check)
