"""A projection that finds damage while its disk is stalled freezes: statements outlast their wait limit, and /health is silent.

Needs a C compiler. A preloaded library makes the projection's syncs wait while a file exists.
Steps: damage one `.run` file, stall the syncs for 15 s, and read the table, which gets XX001. Then another session, with a
wait limit of 1 s, reads, and /health is asked. CONTROL=1 leaves out the damage.
Expected: an answer or a refusal within the wait limit (P54), and /health says `recovering`.
Got: the statement and /health both hang until the disk answers again.
"""

import contextlib
import os
import subprocess
import threading
import time
import urllib.error
import urllib.request

import psycopg
from rig import Cluster, run

SHIM = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int late(long call, int file) {
  while (!access(getenv("STALL"), F_OK)) usleep(10000);
  return syscall(call, file);
}
int fsync(int file) { return late(SYS_fsync, file); }
int fdatasync(int file) { return late(SYS_fdatasync, file); }
"""


def check() -> list[str]:
    with Cluster() as c:
        shim, stall = c.scratch / "shim.so", c.scratch / "stall"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        with c.connect() as db:
            db.execute(
                "CREATE TABLE rx (id int PRIMARY KEY, note text); CREATE TABLE small (id int PRIMARY KEY)"
            )
            db.execute("INSERT INTO rx SELECT i, md5(i::text) FROM generate_series(1, 50000) i")
        c.stop("proj1")
        c.start("proj1", LD_PRELOAD=str(shim), STALL=str(stall))
        c.settle()
        finder, other = c.connect(), c.connect()
        other.execute("SET daybook.wait_limit = '1s'")
        stall.touch()
        timer = threading.Timer(15, stall.unlink)
        timer.daemon = True
        timer.start()
        if os.environ.get("CONTROL") != "1":
            file = max((c.dir / "proj1").glob("*.run"), key=lambda file: file.stat().st_size)
            with file.open("r+b") as damaged:
                damaged.seek(file.stat().st_size // 2)
                damaged.write(b"damage")

        def find() -> None:
            with contextlib.suppress(psycopg.Error):
                finder.execute("SELECT max(note) FROM rx")

        threading.Thread(target=find, daemon=True).start()
        time.sleep(1)
        wrong = []
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with contextlib.suppress(urllib.error.HTTPError):
                opener.open(f"http://127.0.0.1:{c.ports['proj1']}/health", timeout=3)
        except OSError as error:
            wrong.append(f"/health did not answer in 3 s: {error}")
        began, outcome = time.monotonic(), "its rows"
        try:
            other.execute("SELECT * FROM small WHERE id = 1")
        except psycopg.Error as error:
            outcome = str(error.sqlstate)
        if (waited := time.monotonic() - began) > 4:
            wrong.append(f"with a wait limit of 1 s, a lookup got {outcome} after {waited:.1f} s")
        return wrong


run(check)
