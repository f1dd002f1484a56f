"""One corrupt inode in an archive makes all of it unreadable. Needs cc.

Promise: P226 and docs/backup.md: `--position P` "works even if files after the one that holds P are damaged".
Steps: a backup of three parts lies on ext4. The inode of the last is corrupt, so `stat` and `open` fail for it.
The cluster is lost. Restore to a position in the first part.
Expected: it is restored.
Got: "cannot list .../part-", which names no file. The file can be neither removed nor renamed.
CONTROL=1 fills that part with zeros instead.
"""

import os
import subprocess

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
CORRUPT = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
#define FAILS(path) if (path && strstr(path, getenv("CORRUPT"))) return errno = EUCLEAN, -1
int statx(int at, const char *path, int flags, unsigned mask, void *out) {
  FAILS(path);
  return syscall(SYS_statx, at, path, flags, mask, out);
}
int open64(const char *path, int flags, int mode) {
  FAILS(path);
  return syscall(SYS_openat, -100, path, flags, mode);
}
"""


def check() -> list[str]:
    with Cluster() as c:
        db, backup, library = c.connect(), c.scratch / "backup", str(c.scratch / "corrupt.so")
        db.execute("CREATE TABLE rx (id INT)")
        position = db.info.parameter_status("daybook.position")
        for _ in range(3):
            db.execute("INSERT INTO rx VALUES (1)")
            daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        c.kill(*c.ports)
        last = max(backup.glob("part-*"))
        if CONTROL:
            last.write_bytes(bytes(last.stat().st_size))
        else:
            build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
            subprocess.run(build, input=CORRUPT, text=True, check=True)
            os.environ.update(LD_PRELOAD=library, CORRUPT=last.name)
        done = daybook(
            "restore", "--from", backup, "--keys", c.dir, "--dir", c.scratch / "new",
            "--position", position, "--logs", 1, "--projections", 1, "--base-port", c.base_port,
        )  # fmt: skip
        return [f"the restore fails: {done.stderr.strip()}"] if done.returncode else []


run(check)
