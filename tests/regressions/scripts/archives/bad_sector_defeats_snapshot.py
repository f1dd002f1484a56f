"""One bad sector in a snapshot's piece makes the snapshot useless to a restore, although its parity covers it. Needs cc.

Promises: P144, and CHANGELOG.md: "`restore` reads around a bad sector that the parity covers".
Steps: take a snapshot of 6 MiB, and lose the cluster. Reads of one sector in a piece of 4 MiB give EIO. Restore with --leave-log.
Expected: it starts from the snapshot, with a warning. Got: it copies and replays the whole log.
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
    with Cluster(projections=2) as c:
        admin, archive = c.connect(), c.scratch / "archive"
        admin.execute("CREATE TABLE scans (image BYTEA)")
        for _ in range(24):
            admin.execute("INSERT INTO scans VALUES (%b)", (os.urandom(1 << 18),))
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        daybook("archive", "snapshot", "--config", c.config).check_returncode()
        c.kill(*c.ports)
        preload(c)
        piece = max(archive.glob("store/*"), key=lambda it: it.stat().st_size)
        if CONTROL:
            with piece.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(4096), piece.stat().st_size // 2 & ~4095)
        else:
            piece.chmod(0o1600)
        done = daybook(
            "restore", "--from", archive, "--keys", c.dir, "--dir", c.scratch / "new", "--leave-log",
            "--logs", 1, "--projections", 1, "--base-port", c.ports["proj1"],
        )  # fmt: skip
        return [] if "started from the snapshot" in done.stdout else [done.stderr.strip()]


run(check)
