"""A log replica or a projection whose `label` lies on a bad sector exits at every start.

Needs a C compiler. A preloaded library gives EIO for each read of one file, by its inode, as a bad sector does.
Steps: stop a node, make its `label` unreadable, and start it. CONTROL=1 fills that file with wrong bytes instead.
Expected: the file is replaced, as it is in the control (P49; "A file is damaged: Nothing but check the disk").
Got: the node exits with "Input/output error" at each start.
"""

import os
import subprocess

from rig import Cluster, run, wait_for

SHIM = r"""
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


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3) as c:
        shim = c.scratch / "shim.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        for name in "proj1", "log3":
            c.stop(name)
            label = c.dir / name / "label"
            os.link(label, c.scratch / f"{name}-kept")  # so that no new file gets its inode
            if os.environ.get("CONTROL") == "1":
                label.write_bytes(os.urandom(100))
                c.start(name)
            else:
                c.start(name, LD_PRELOAD=str(shim), BAD_INODE=str(label.stat().st_ino))
            wait_for(
                name, lambda name=name: not c.alive(name) or c.status()[name]["state"] == "serving"
            )
            if not c.alive(name):
                wrong.append(f"{name} exits: {c.output(name).read_text().splitlines()[-1]}")
    return wrong


run(check)
