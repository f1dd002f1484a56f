"""One bad sector makes a backup unrestorable, although its parity covers it. Needs cc.

Promise: docs/backup.md, "restore reads past damage to any 4 of its 132 pieces, and warns".
Steps: back up 4 MiB, and lose the cluster. Reads of one sector of 4 KiB in the part give EIO. Restore.
Expected: it is restored, with a warning. Got: the whole part counts as empty, and nothing is restored.
CONTROL=1 fills the same sector with zeros instead.
"""

import os
import subprocess

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
#: The sticky bit marks a file as bad, so a new file under the same name is sound. Its first sector is, if it
#: has only one, and otherwise the one in its middle.
BAD_SECTOR = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_bad(int fd, off64_t at, size_t *count) {
    struct stat file;
    if (fstat(fd, &file) || !S_ISREG(file.st_mode) || !(file.st_mode & S_ISVTX)) return 0;
    off64_t bad = file.st_size / 2 & ~4095;
    if (at < 0) at = lseek(fd, 0, SEEK_CUR);
    if (at < bad && at + *count > bad) *count = bad - at;
    return at >= bad && at < bad + 4096;
}

ssize_t read(int fd, void *into, size_t count) {
    return is_bad(fd, -1, &count) ? (errno = EIO, -1) : syscall(SYS_read, fd, into, count);
}

ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    return is_bad(fd, at, &count) ? (errno = EIO, -1) : syscall(SYS_pread64, fd, into, count, at);
}
"""


def preload(c: Cluster) -> None:
    library = c.scratch / "bad.so"
    command = ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"]
    subprocess.run(command, input=BAD_SECTOR, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)


def check() -> list[str]:
    with Cluster() as c:
        admin, backup = c.connect(), c.scratch / "backup"
        admin.execute("CREATE TABLE scans (image BYTEA)")
        for _ in range(16):
            admin.execute("INSERT INTO scans VALUES (%b)", (os.urandom(1 << 18),))
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        c.kill(*c.ports)
        preload(c)
        part = min(backup.glob("part-*"))
        if CONTROL:
            with part.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(4096), part.stat().st_size // 2 & ~4095)
        else:
            part.chmod(0o1600)
        done = daybook(
            "restore", "--from", backup, "--keys", c.dir, "--dir", c.scratch / "new",
            "--logs", 1, "--projections", 1, "--base-port", c.ports["proj1"],
        )  # fmt: skip
        print(done.stderr)
        return [f"the restore fails: {done.stderr.strip()}"] if done.returncode else []


run(check)
