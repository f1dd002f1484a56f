"""A request that has an outcome is told YD003, which says that its id is free (P98).

Needs a C compiler. The projection's syncs stall and the log's take 2 s, so a `synced` role's records of reads are
late. Under a request id, the role sends a write that breaks a check. It also repeats a request that has failed, and
one that has committed.
Expected: the outcome, or 40003. Got: YD003.
CONTROL=1 leaves the disks alone.
"""

import os
import subprocess
import time

import psycopg
from rig import Cluster, run

SHIM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int late(long call, int file) {
  for (int n = atoi(getenv("TENTHS")); n && access(getenv("STALL"), F_OK) == 0; n--) usleep(100000);
  return syscall(call, file);
}
int fsync(int file) { return late(SYS_fsync, file); }
int fdatasync(int file) { return late(SYS_fdatasync, file); }
"""
FAILS = "UPDATE acct SET bal = bal - 50 WHERE id = 1"
COMMITS = "UPDATE acct SET bal = bal + 1 WHERE id = 1 RETURNING bal"
TRIES = [
    ("new", f"{FAILS} RETURNING bal", "3s"),
    ("failed", FAILS, "1s"),
    ("committed", COMMITS, "1s"),
]


def send(db: psycopg.Connection, request: str, sql: str) -> str:
    try:
        db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request}'; {sql}")
        db.execute("COMMIT")
    except psycopg.Error as error:
        return str(error.sqlstate)
    return "success"


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        library, stall = c.scratch / "shim.so", c.scratch / "stall"
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
        subprocess.run(command, input=SHIM, text=True, check=True)
        c.stop("proj1", "log1")
        for name, tenths in [("log1", "20"), ("proj1", "600")]:
            c.start(name, LD_PRELOAD=str(library), STALL=str(stall), TENTHS=tenths)
        c.settle()
        first = c.officer("synced")
        first.execute("CREATE TABLE acct (id int PRIMARY KEY, bal int CHECK (bal >= 0))")
        first.execute("INSERT INTO acct VALUES (1, 0)")
        assert send(first, "committed", COMMITS) == "success"
        assert send(first, "failed", FAILS) == "23514"
        for request, sql, limit in TRIES:
            db = c.connect(user="officer", password="pw")
            time.sleep(1)  # Nothing is queued for the disks now.
            if os.environ.get("CONTROL") != "1":
                db.execute(f"SET daybook.wait_limit = '{limit}'")
                stall.touch()
            code = send(db, request, sql)
            stall.unlink(missing_ok=True)
            c.settle()
            [(outcome,)] = c.connect(user="officer", password="pw").execute(
                "SELECT daybook.request_succeeded(%s)", [request]
            )
            if outcome is not None and code not in ("success", "23514", "40003", "None"):
                wrong.append(f"the request '{request}' has an outcome, yet a try got {code}")
    return wrong


run(check)
