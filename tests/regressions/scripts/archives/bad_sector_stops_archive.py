"""A part with a bad sector is never mended, and stops an archive and a backup for good. Needs cc.

Promises: P149 and P134 (a lost or decayed file is mended), and P147 (also when its writer fails).
Steps: archive, and back up. Reads of the last part of each then give EIO, until it is written again.
Restart the projection, write a row, wait 25 s, and back up again.
Expected: both have the row. Got: neither takes another entry.
CONTROL=1 fills those parts with zeros instead, which is worse damage.
"""

import json
import os
import subprocess
from contextlib import suppress

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
#: The sticky bit marks a file as bad, so a new file under the same name is sound.
BAD_SECTOR = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_bad(int fd) {
    struct stat file;
    return fstat(fd, &file) == 0 && S_ISREG(file.st_mode) && file.st_mode & S_ISVTX;
}

ssize_t read(int fd, void *into, size_t count) {
    return is_bad(fd) ? (errno = EIO, -1) : syscall(SYS_read, fd, into, count);
}

ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    return is_bad(fd) ? (errno = EIO, -1) : syscall(SYS_pread64, fd, into, count, at);
}
"""


def preload(c: Cluster) -> None:
    library = c.scratch / "bad.so"
    command = ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"]
    subprocess.run(command, input=BAD_SECTOR, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)


def check() -> list[str]:
    with Cluster(before_start=preload) as c:
        archive, backup, wrong = c.scratch / "archive", c.scratch / "backup", []

        def status() -> dict:
            return json.loads(daybook("archive", "status", "--config", c.config, "--json").stdout)

        c.connect().execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        c.stop("proj1")
        for folder in (archive, backup):
            part = max(folder.glob("part-" + "?" * 20))
            if CONTROL:
                part.write_bytes(bytes(part.stat().st_size))
            else:
                part.chmod(0o1600)
        c.start("proj1")
        c.settle()
        admin = c.connect()
        admin.execute("INSERT INTO rx VALUES (1)")
        [(position,)] = admin.execute("SHOW daybook.position")
        with suppress(TimeoutError):
            wait_for("the archive", lambda: status()["archived_position"] >= int(position), 25)
        if (seen := status())["archived_position"] < int(position):
            wrong.append(f"the archive has stopped: {seen['archives'][0]['problem']}")
        if (done := daybook("backup", "--config", c.config, "--to", backup)).returncode:
            parts = len(list(backup.glob("part-*")))
            wrong.append(f"the backup still has {parts} part: {done.stderr.strip()}")
        return wrong


run(check)
