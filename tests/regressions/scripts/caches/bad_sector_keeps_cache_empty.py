"""An empty cache never starts while the newest manifest has a bad sector, though a sound snapshot is kept. Needs cc.

Promises: P175 and P180, a cache whose disk is lost starts again by itself. H48 remains.
Steps: take two snapshots. Reads of the newer's manifest give EIO. Start an empty cache beside three full projections.
Expected: it takes the older snapshot, or has a new one made, and serves. Got: it serves nothing.
CONTROL=1 fills that manifest with zeros instead.
"""

import json
import os
import subprocess

from caching import SCAN, Caches, outcome
from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
SECONDS = int(os.environ.get("WAIT", "45"))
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
    with Cluster(projections=3, before_start=preload) as c:
        caches = Caches(c)

        def snapshot_position() -> int:
            status = daybook("archive", "status", "--json", "--config", c.config)
            return json.loads(status.stdout)["snapshot_position"]

        first = wait_for("the first snapshot", snapshot_position)
        cache = caches.admit()
        wait_for("the snapshot that admitting asks for", lambda: snapshot_position() > first, 120)
        _, newest = sorted((caches.archive / "snapshots").iterdir())
        if CONTROL:
            newest.write_bytes(bytes(newest.stat().st_size))
        else:
            newest.chmod(0o1600)
        c.start(cache)

        def answers() -> bool:
            return outcome(lambda: c.connect(cache).execute(SCAN)) == "ok"

        try:
            wait_for("an answer", answers, SECONDS)
        except TimeoutError:
            print(daybook("archive", "status", "--config", c.config).stdout)
            return [f"after {SECONDS} s it does not serve: {caches.report(cache)['problem']}"]
        return []


run(check)
