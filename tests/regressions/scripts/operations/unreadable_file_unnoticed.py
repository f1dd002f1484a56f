"""A log file that the system cannot open is never reported and never replaced, or keeps its replica from starting.

Steps: three log replicas, and enough writes for two sealed segments. On one follower, opening one sealed file
then fails, as it does when the file's inode is damaged: ext4 and XFS give EIO, EUCLEAN or EBADMSG. A small
preloaded library does that (needs a C compiler), for as long as the name stands for the same inode.
  running:   wait for two passes of the scrub, about 31 s
  starting:  the same fault in the newest sealed file of the other follower, which is then restarted
Expected: the file is fetched again from a peer, or at least `status` names it. docs/guarantees.md: "A damaged
file is never served, and is replaced". docs/operations.md: "A file is damaged: nothing but check the disk".
Got: the scrub skips the file and counts its passes as clean. There is no log line, no `problem` and no advice,
so the cluster has one copy fewer and nobody knows. The replica that restarts exits with "cannot open", each time.
"""

import os
import subprocess
import time
import urllib.request
from pathlib import Path

from rig import Cluster, run, wait_for

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  struct stat file;
  char flag[4096];
  if (stat(path, &file) == 0) {
    snprintf(flag, sizeof flag, "%s/%lu", getenv("BAD_INODES"), (unsigned long)file.st_ino);
    if (access(flag, F_OK) == 0) return errno = EIO, -1;
  }
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


def passes(c: Cluster, name: str) -> float:
    page = urllib.request.urlopen(f"http://127.0.0.1:{c.ports[name]}/metrics").read().decode()
    return next(
        float(line.split()[-1])
        for line in page.splitlines()
        if line.startswith("daybook_log_scrub_passes")
    )


def check() -> list[str]:
    with Cluster(logs=3) as c:
        (c.scratch / "shim.c").write_text(SHIM)
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", c.scratch / "shim.so", c.scratch / "shim.c"],
            check=True,
        )
        bad = c.scratch / "bad"
        bad.mkdir()
        env = {"LD_PRELOAD": str(c.scratch / "shim.so"), "BAD_INODES": str(bad)}

        def sealed(name: str) -> list[Path]:
            return sorted((c.dir / name).glob("*.sealed"))

        def spoil(file: Path) -> int:
            # A second name keeps the inode's number from being used again.
            os.link(file, bad / str(file.stat().st_ino))
            return file.stat().st_ino

        db = c.connect()
        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
        for key in range(80):
            db.execute("INSERT INTO t VALUES (%s, %b)", (key, os.urandom(100_000)))
        wait_for("two sealed segments", lambda: all(len(sealed(name)) >= 2 for name in c.logs))
        running, starting = (name for name in c.logs if name != c.leader())

        c.stop(running)
        file = sealed(running)[0]
        inode = spoil(file)
        c.start(running, **env)
        c.settle()

        def is_dealt_with() -> bool:
            return bool(c.status()[running]["problem"]) or (
                file.exists() and file.stat().st_ino != inode
            )

        wrong = []
        wait_for("two passes of the scrub", lambda: is_dealt_with() or passes(c, running) >= 2)
        time.sleep(1)
        if not is_dealt_with():
            wrong.append(
                f"running: after two passes {running} has neither replaced nor reported {file.name}"
            )

        c.stop(starting)
        spoil(sealed(starting)[-1])
        c.start(starting, **env)
        time.sleep(3)
        if not c.alive(starting):
            wrong.append(
                f"starting: {starting} exits: {c.output(starting).read_text().splitlines()[-1]}"
            )
        return wrong


run(check)
