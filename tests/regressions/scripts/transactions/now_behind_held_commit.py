"""The log's sync is held (needs a C compiler) until a write in it is three seconds old, and a query of now() has been sent.
Expected: an answer, with now() at most a second older than the request (P37). A longer pause at any step cannot fail it.
CONTROL=1 leaves the write out.
"""

import os
import subprocess
import time
from datetime import UTC, datetime

from rig import Cluster, run, wait_for

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int held(long call, int file) {
  while (access(getenv("HELD"), F_OK) == 0) {
    unlink(getenv("IDLE"));
    usleep(1000);
  }
  return syscall(call, file);
}
int fsync(int file) { return held(SYS_fsync, file); }
int fdatasync(int file) { return held(SYS_fdatasync, file); }
"""


def check() -> list[str]:
    with Cluster() as c:
        library, held, idle = (c.scratch / name for name in ("shim.so", "held", "idle"))
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        c.stop("log1")
        c.start("log1", LD_PRELOAD=str(library), HELD=str(held), IDLE=str(idle))
        c.settle()
        reader, writer = (c.connect(options="-c daybook.wait_limit=120s") for _ in range(2))
        writer.execute("CREATE TABLE rx (id int); CREATE TABLE other (id int)")
        time.sleep(1)  # The logins' records commit.
        idle.touch()
        held.touch()
        if os.environ.get("CONTROL") != "1":
            writer.pgconn.send_query(b"INSERT INTO other VALUES (1)")
            wait_for("a sync to be held", lambda: not idle.exists())
        time.sleep(3)
        asked = datetime.now(UTC)
        reader.pgconn.send_query(b"SELECT now(), count(*) FROM rx")
        time.sleep(1)
        held.unlink()
        answer = reader.pgconn.get_result()
        assert answer.ntuples == 1, answer.error_message
        age = (asked - datetime.fromisoformat(answer.get_value(0, 0).decode())).total_seconds()
        return [f"now() was {age:.1f} s before the request"] * (age > 1.2)


run(check)
