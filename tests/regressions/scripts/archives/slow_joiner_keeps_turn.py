"""A projection with a slow path to the archive holds off a healthy one for as long as it has a backlog. Needs cc.

Promise: P147, the archive is about a second behind, also when the projection that writes it fails. The fix of W206.
Steps: proj1 reaches the archive at 2 MiB/s. proj2 is down, and 160 MiB wait after an outage. Once proj1 has added one part, proj2 starts.
Expected: proj2, whose path is fast, steps in, and the archive is level within 20 s.
Got: each step of proj1 is a join, and so gets twice what the last one took. proj2 never adds anything.
CONTROL=1 starts proj2 before that first part is done.
"""

import os
import subprocess
import time

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
SLOW_SYNC = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  char link[64], path[4096] = {0};
  struct stat file;
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/the-archive") && !fstat(fd, &file))
    usleep(file.st_size / 2);
  return syscall(SYS_fsync, fd);
}
"""


def check() -> list[str]:
    with Cluster(projections=2) as c:
        archive, away, shim = (c.scratch / it for it in ("the-archive", "away", "slow.so"))
        compiler = ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"]
        subprocess.run(compiler, input=SLOW_SYNC, text=True, check=True)

        def archived() -> int:
            return max(
                it["archived_position"]
                for node in c.status().values()
                for it in node.get("archives", [])
            )

        c.stop("proj1")
        c.start("proj1", LD_PRELOAD=str(shim))
        c.settle()
        db = c.connect()
        db.execute("CREATE TABLE scans (image BYTEA)")
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        archive.rename(away)
        time.sleep(2)
        first = int(db.info.parameter_status("daybook.position"))
        for _ in range(640):
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(1 << 18)])
        last = int(db.info.parameter_status("daybook.position"))
        c.stop("proj2")
        away.rename(archive)
        if CONTROL:
            wait_for(
                "an upload", lambda: any(it.stat().st_size > 1 << 20 for it in archive.rglob("*#*"))
            )
        else:
            wait_for("a part", lambda: archived() > first + 50)
        c.start("proj2")
        wait_for("proj2", lambda: c.status()["proj2"]["state"] == "serving")
        began, seen = time.monotonic(), 0
        while seen < last and time.monotonic() < began + 90:
            if (now := archived()) != seen:
                print(f"{time.monotonic() - began:.0f} s: {(seen := now)} of {last}")
            time.sleep(0.5)
        took = time.monotonic() - began
        return [f"beside a healthy projection, the archive lagged for {took:.0f} s more"] * (
            took > 20
        )


run(check)
