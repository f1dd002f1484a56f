"""A pause of 1.5 s in the log's syncs costs a `FOR UPDATE` holder its lock, within its lease and one term.

Needs a C compiler. Four clients lock, update and commit one row. SLOW is whose syncs pause: logs or projections.
CONTROL=1 leaves the pauses out.
"""

import os
import subprocess
import threading
import time

import psycopg
from rig import Cluster, run

SHIM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
  while (access(getenv("HUNG"), F_OK) == 0) usleep(10000);
  return syscall(SYS_fdatasync, file);
}
"""


def check() -> list[str]:
    with Cluster(3, 2, lock_lease="2s") as c:
        shim, hung = c.scratch / "shim.so", c.scratch / "hung"
        build = ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"]
        subprocess.run(build, input=SHIM, text=True, check=True)
        slow = getattr(c, os.environ.get("SLOW", "logs"))
        c.stop(*slow)
        c.start(*slow, LD_PRELOAD=str(shim), HUNG=str(hung))
        c.settle()
        with c.connect() as db:
            db.execute("CREATE TABLE t (id int PRIMARY KEY, v int)")
            db.execute("INSERT INTO t VALUES (1, 0)")
        term, done, wrong = c.status()[c.leader()]["term"], threading.Event(), []

        def work(name: str) -> None:
            db = c.connect(name)
            while not done.wait(0.01):
                began = time.monotonic()
                try:
                    with db.transaction():
                        db.execute("SELECT * FROM t WHERE id = 1 FOR UPDATE")
                        db.execute("UPDATE t SET v = v + 1 WHERE id = 1")
                except psycopg.errors.SerializationFailure as error:
                    if (took := time.monotonic() - began) < 1.9:
                        wrong.append(f"40001 after {took:.2f} s: {error.diag.message_primary}")

        threads = [threading.Thread(target=work, args=(it,)) for it in c.projections * 2]
        for thread in threads:
            thread.start()
        for _ in range(4):
            time.sleep(1)
            if not os.environ.get("CONTROL"):
                hung.touch()
                time.sleep(1.5)
                hung.unlink()
        time.sleep(1)
        done.set()
        for thread in threads:
            thread.join()
        return wrong if c.status()[c.leader()]["term"] == term else []


run(check)
