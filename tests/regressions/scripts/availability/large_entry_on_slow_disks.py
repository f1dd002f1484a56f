"""On disks whose syncs are slow, one large transaction fails no other write.

Steps: each sync of three log replicas takes 400 ms (needs a C compiler). 60 MB commit beside a small writer.
In a second cluster, the large entry is the first write to find them slow.
Expected: no error. CONTROL=1 makes the transaction small.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run, wait_for

ROWS, ROW_BYTES = 4, 1000 if os.environ.get("CONTROL") == "1" else 15_000_000
SHIM = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
  if (access(getenv("SLOW"), F_OK) == 0) {
    close(creat(getenv("MET"), 0600));
    usleep(400000);
  }
  return syscall(SYS_fdatasync, file);
}
"""


def write_beside_large_entry(is_sudden: bool) -> list[str]:
    with Cluster(logs=3, projections=2) as c, ThreadPoolExecutor(1) as pool:
        source, shim, slow = (c.scratch / name for name in ("shim.c", "shim.so", "slow"))
        met = c.scratch / "met"
        source.write_text(SHIM)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source], check=True)
        for name in c.logs:
            c.stop(name)
            c.start(name, LD_PRELOAD=str(shim), SLOW=str(slow), MET=str(met))
            c.settle()
        large, small, wrong = c.connect(), c.connect("proj2"), []
        large.execute("CREATE TABLE scans (body bytea); CREATE TABLE rx (n int)")
        large.execute("BEGIN")
        for _ in range(ROWS):
            large.execute("INSERT INTO scans VALUES (%b)", [os.urandom(ROW_BYTES)])
        if is_sudden:
            small.execute("INSERT INTO rx VALUES (1)")
            # Until the log has nothing left to write.
            time.sleep(3)
        slow.touch()
        if not is_sudden:
            small.execute("INSERT INTO rx VALUES (1)")
        commit = pool.submit(large.execute, "COMMIT")
        wait_for("a slow sync", met.exists)
        while not commit.done():
            try:
                small.execute("INSERT INTO rx VALUES (1)")
            except psycopg.DatabaseError as error:
                wrong.append(f"a small write got {error.sqlstate} ({is_sudden=})")
        commit.result()
        assert small.execute("SELECT count(*) FROM scans").fetchone() == (ROWS,)
        return wrong


run(lambda: write_beside_large_entry(False) + write_beside_large_entry(True))
