"""On disks whose syncs are slow, one large transaction fails no other write.

Steps: each sync of three log replicas takes 400 ms (needs a C compiler). 60 MB commit beside a small writer.
Expected: no error. CONTROL=1 makes the transaction small.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

ROWS, ROW_BYTES = 4, 1000 if os.environ.get("CONTROL") == "1" else 15_000_000
SHIM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
  if (access(getenv("SLOW"), F_OK) == 0) usleep(400000);
  return syscall(SYS_fdatasync, file);
}
"""


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c, ThreadPoolExecutor(1) as pool:
        source, shim, slow = (c.scratch / name for name in ("shim.c", "shim.so", "slow"))
        source.write_text(SHIM)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source], check=True)
        for name in c.logs:
            c.stop(name)
            c.start(name, LD_PRELOAD=str(shim), SLOW=str(slow))
            c.settle()
        large, small, wrong = c.connect(), c.connect("proj2"), []
        large.execute("CREATE TABLE scans (body bytea); CREATE TABLE rx (n int)")
        large.execute("BEGIN")
        for _ in range(ROWS):
            large.execute("INSERT INTO scans VALUES (%b)", [os.urandom(ROW_BYTES)])
        slow.touch()
        small.execute("INSERT INTO rx VALUES (1)")
        commit = pool.submit(large.execute, "COMMIT")
        while not commit.done():
            try:
                small.execute("INSERT INTO rx VALUES (1)")
            except psycopg.DatabaseError as error:
                wrong.append(f"a small write got {error.sqlstate}")
        commit.result()
        assert small.execute("SELECT count(*) FROM scans").fetchone() == (ROWS,)
        return wrong


run(check)
