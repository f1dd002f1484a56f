"""With the log away and its disk hung, a projection refuses wrong passwords. It is then killed.
Needs a C compiler. Expected (P87): their records in daybook.reads, or a gap. With CONTROL=1 the disk works.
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
        time.sleep(1)
        c.kill("log1")
        if os.environ.get("CONTROL") != "1":
            hung.touch()
        errors = []
        for _ in range(2):
            try:
                c.connect(password="wrong")
            except psycopg.Error as error:
                errors.append(error.sqlstate or str(error)[-47:])
        assert len(errors) == 2
        time.sleep(1)
        c.kill("proj1")
        c.start("log1", "proj1")
        c.settle()
        db = c.connect()
        db.execute("SELECT count(*) FROM t")
        found = db.execute(
            "SELECT coalesce(sqlstate, kind) FROM daybook.reads WHERE sqlstate IS NOT NULL OR kind = 'gap'"
        )
        recorded = [code for (code,) in found]
        if "gap" in recorded or len(recorded) >= len(errors):
            return []
        return [f"the client got {errors}, and the read log has {recorded} and no gap"]


run(check)
