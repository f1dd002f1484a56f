"""While a projection's disk holds up writes, one wrong password or one YD001 freezes the whole projection.

Needs a C compiler. A preloaded library makes writes and syncs in the data folder wait while a file exists, as they do on a
frozen file system or behind a stalled journal. All roles have the default mode of the read log.
Steps: stall the disk for 10 s. One client gets a wrong password's refusal, or in the second case YD001. Then two other
sessions, with a wait limit of 1 s, read and write, and /health is asked. CONTROL=1 has a good login and a 22012 instead.
Expected: as in the control, where all are answered in milliseconds: "a slow or full disk costs a commit" (docs/read-log.md).
Got: they hang until the disk is back, far past their wait limit (P54).
"""

import contextlib
import os
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hold(int file) {
  char link[64], path[4096] = {0};
  if (access(getenv("STALL"), F_OK)) return;
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FOLDER")))
    while (!access(getenv("STALL"), F_OK)) usleep(10000);
}
int fsync(int file) { hold(file); return syscall(SYS_fsync, file); }
int fdatasync(int file) { hold(file); return syscall(SYS_fdatasync, file); }
ssize_t pwrite64(int file, const void *from, size_t count, off_t at) {
  hold(file);
  return syscall(SYS_pwrite64, file, from, count, at);
}
"""


def seconds(request: Callable[[], object]) -> float:
    began = time.monotonic()
    with contextlib.suppress(psycopg.Error, OSError):
        request()
    return time.monotonic() - began


def case(is_login: bool) -> list[str]:
    with Cluster() as c:
        shim, stall = c.scratch / "shim.so", c.scratch / "stall"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        c.stop("proj1")
        c.start("proj1", LD_PRELOAD=str(shim), STALL=str(stall), FOLDER=str(c.dir / "proj1") + "/")
        c.settle()
        reader, writer, erring = c.connect(), c.connect(), c.connect()
        writer.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        for db in reader, writer:
            db.execute("SET daybook.wait_limit = '1s'")
        time.sleep(0.5)
        stall.touch()
        timer = threading.Timer(10, stall.unlink)
        timer.start()

        def trigger() -> object:
            if is_login:
                return c.connect() if CONTROL else c.connect(password="wrong")
            return erring.execute(
                "SELECT 1 / 0" if CONTROL else "SELECT * FROM t AS OF POSITION 1000000"
            )

        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        requests: dict[str, Callable[[], object]] = {
            "a read": lambda: reader.execute("SELECT n FROM t WHERE id = 1"),
            "a write": lambda: writer.execute("UPDATE t SET n = n + 1 WHERE id = 1"),
            "/health": lambda: opener.open(f"http://127.0.0.1:{c.ports['proj1']}/health"),
        }
        with ThreadPoolExecutor(4) as pool:
            pool.submit(seconds, trigger)
            time.sleep(1.5)
            waits = dict(zip(requests, pool.map(seconds, requests.values()), strict=True))
        timer.cancel()
        after = "a wrong password" if is_login else "another session's YD001"
        print({what: round(wait, 3) for what, wait in waits.items()})
        return [
            f"after {after}, {what} took {wait:.1f} s" for what, wait in waits.items() if wait > 4
        ]


run(lambda: case(True) + case(False))
