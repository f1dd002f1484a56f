"""While writes to a folder archive hang, each projection leaks a whole part of memory at every try. Needs cc.

Promises: P148 and docs/archive.md ("No write waits for an archive. So an outage stops no commit"), and docs/operations.md,
by which a projection keeps within its container's limit.
Steps: syncs in the archive hang, while reads still answer, as on a frozen file system or a stalled NFS server.
Clients write 1 MiB, and then nothing. A try that hangs keeps its bytes in memory, and a draft of them in the archive.
Expected: over 100 s, no try after the first has a part's size. Got: each has.
CONTROL=1 lets the syncs return.
"""

import os
import subprocess
import time
from pathlib import Path

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
HUNG_MOUNT = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/shared-archive"))
        while (access(getenv("HUNG"), F_OK) == 0) usleep(50000);
    return syscall(SYS_fsync, fd);
}
"""


def preload(c: Cluster) -> None:
    library = c.scratch / "hung.so"
    command = ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"]
    subprocess.run(command, input=HUNG_MOUNT, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(library), HUNG=str(c.scratch / "flag"))


def resident_mib(c: Cluster) -> float:
    status = Path(f"/proc/{c.processes['proj1'].pid}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0]) / 1024


def check() -> list[str]:
    with Cluster(before_start=preload) as c:
        archive, db = c.scratch / "shared-archive", c.connect()
        db.execute("CREATE TABLE scans (image BYTEA)")
        daybook("archive", "set", "--config", c.config, archive).check_returncode()

        if not CONTROL:
            (c.scratch / "flag").touch()
        db.execute("INSERT INTO scans VALUES ('x')")
        time.sleep(2)
        for _ in range(4):
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(1 << 18)])
        time.sleep(20)
        before = resident_mib(c)
        time.sleep(80)
        grown = resident_mib(c) - before
        print(f"it grew by {grown:.1f} MiB")
        large = [it for it in archive.rglob("*#*") if it.stat().st_size > 1 << 19]
        return [f"{len(large)} hung tries each keep a part"] * (len(large) > 1) + [
            f"it grew by {grown:.0f} MiB"
        ] * (grown > 16)


run(check)
