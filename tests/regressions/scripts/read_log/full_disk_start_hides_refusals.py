"""A projection that started on a full disk passes for cleanly stopped, so a container's restart loses refusals with no gap (P87, P130).

Needs a C compiler. Steps: a projection is stopped cleanly, and starts on a disk that gives ENOSPC for new files. It serves. While the log is away,
a client gets three errors. The projection is killed, and starts with space and a new marker folder, as a container does.
Expected: those refusals in `daybook.reads`, or a gap. Got: neither. CONTROL=1 makes the first stop a kill.
"""

import os
import subprocess
import time

import psycopg
from rig import Cluster, run

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
  if ((flags & O_CREAT) && strstr(path, getenv("FULL")) == path && access(path, F_OK)) return errno = ENOSPC, -1;
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


def check() -> list[str]:
    with Cluster() as c:
        library, full = c.scratch / "shim.so", c.dir / "proj1"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        c.connect().execute("CREATE TABLE t (v text)")
        time.sleep(1)
        (c.kill if os.environ.get("CONTROL") == "1" else c.stop)("proj1")
        c.start("proj1", LD_PRELOAD=str(library), FULL=str(full))
        c.settle(20)
        db = c.connect()
        db.execute("SET daybook.wait_limit = '1s'")
        db.execute("SELECT v FROM t")
        time.sleep(1)
        gaps = "SELECT count(*) FROM daybook.reads WHERE kind = 'gap'"
        assert db.execute(gaps).fetchone() == (0,)
        c.stop("log1")
        codes = []
        for _ in range(3):
            try:
                db.execute("SELECT v FROM t")
            except psycopg.Error as error:
                codes += [error.sqlstate] if error.sqlstate else []
        assert codes
        c.kill("proj1")
        (empty := c.markers / "new-container").mkdir(0o700)
        c.start("log1")
        c.start("proj1", DAYBOOK_MARKER_DIR=str(empty))
        c.settle()
        c.connect().execute("SELECT count(*) FROM t")
        time.sleep(2)
        found = c.connect().execute(
            "SELECT coalesce(sqlstate, kind) FROM daybook.reads WHERE kind IN ('refusal', 'gap')"
        )
        recorded = [code for (code,) in found]
        print(codes, recorded)
        if "gap" in recorded or len(recorded) >= len(codes):
            return []
        return [f"the client got {codes}, and the read log has {recorded} and no gap"]


run(check)
