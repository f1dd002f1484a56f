"""A projection whose `manifest` lies on a bad sector exits at every start, and does not rebuild.

Needs a C compiler. A preloaded library gives EIO for each read of one file, by its inode, as a bad sector does. A file
that replaces it reads well.
Steps: stop a projection, make its `manifest` unreadable, and start it. With CONTROL=1 its largest `.run` file is
unreadable instead.
Expected: a damaged file is replaced, and the operator need do nothing (docs/guarantees.md, docs/operations.md).
Got: it exits with "Input/output error", at each of three starts. For a `.run` file, or wrong bytes, it rebuilds.
"""

import contextlib
import os
import subprocess
import time

import psycopg
from rig import Cluster, run, wait_for

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
static int is_bad(int file) {
  struct stat about;
  return !fstat(file, &about) && S_ISREG(about.st_mode) && about.st_ino == strtoull(getenv("BAD_INODE"), 0, 10);
}
ssize_t pread64(int file, void *to, size_t count, off_t at) {
  return is_bad(file) ? (errno = EIO, -1) : syscall(SYS_pread64, file, to, count, at);
}
ssize_t preadv2(int file, const struct iovec *parts, int count, off_t at, int flags) {
  return is_bad(file) ? (errno = EIO, -1) : syscall(SYS_preadv2, file, parts, count, at, 0, flags);
}
"""


def answers(c: Cluster) -> bool:
    with contextlib.suppress(psycopg.Error), c.connect() as db:
        return db.execute("SELECT count(*) FROM rx").fetchone() == (10_000,)
    return False


def check() -> list[str]:
    with Cluster() as c:
        shim, folder = c.scratch / "shim.so", c.dir / "proj1"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
            db.execute("INSERT INTO rx SELECT generate_series(1, 10000)")
        c.stop("proj1")
        bad = folder / "manifest"
        if os.environ.get("CONTROL"):
            bad = max(folder.glob("*.run"), key=lambda file: file.stat().st_size)
        os.link(bad, c.scratch / "kept")  # so that no new file gets its inode
        for _ in range(3):
            c.start("proj1", LD_PRELOAD=str(shim), BAD_INODE=str(bad.stat().st_ino))
            wait_for("proj1", lambda: not c.alive("proj1") or answers(c), 30)
            if c.alive("proj1"):
                return []
            time.sleep(1)
        return [
            f"proj1 exits at each of three starts: {c.output('proj1').read_text().splitlines()[-1]}"
        ]


run(check)
