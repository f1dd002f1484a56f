"""Projections whose small writes pass, and whose parts hang, still hold off the healthy ones for 6 s each. Needs cc.

Promises: P147, P229, and docs/archive.md: "it does not matter how many cannot reach the archive".
Steps: as `stuck_uploaders_hold_off_healthy`, but only files over 1,400 bytes hang, as on a link that drops full packets.
Expected: a healthy projection steps in within 10 s. Got: hung ones take the turn first, and `head` stands still for 13 s or more.
CONTROL=1 hangs files of any size.
"""

import os
import subprocess
import time
from itertools import pairwise

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
#: A process's syncs of files over $PASSES bytes in the archive wait while $HUNG has a file named for its id.
HUNG_MOUNT = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    char link[64], path[4096] = "", flag[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    snprintf(flag, sizeof flag, "%s/%d", getenv("HUNG"), getpid());
    struct stat it;
    int is_large = fstat(fd, &it) == 0 && S_ISREG(it.st_mode) && it.st_size > atoi(getenv("PASSES"));
    if (is_large && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/shared-archive"))
        while (access(flag, F_OK) == 0) usleep(50000);
    return syscall(SYS_fsync, fd);
}
"""


def preload(c: Cluster) -> None:
    library = c.scratch / "hung.so"
    command = ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"]
    subprocess.run(command, input=HUNG_MOUNT, text=True, check=True)
    os.environ.update(
        LD_PRELOAD=str(library), HUNG=str(c.scratch), PASSES="0" if CONTROL else "1400"
    )


def check() -> list[str]:
    with Cluster(projections=7, before_start=preload) as c:
        archive, admin, acknowledged = c.scratch / "shared-archive", c.connect(), {}
        admin.execute("CREATE TABLE rx (id INT PRIMARY KEY, scan BYTEA)")
        daybook("archive", "set", "--config", c.config, archive).check_returncode()

        heads: dict[bytes, float] = {}

        def write(seconds: float) -> None:
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                admin.execute(
                    "INSERT INTO rx VALUES (%s, %s)", [len(acknowledged), os.urandom(2000)]
                )
                position = int(admin.info.parameter_status("daybook.position"))
                acknowledged[position] = time.monotonic()
                heads.setdefault((archive / "head").read_bytes(), time.monotonic())
                time.sleep(0.2)

        def sole_uploader() -> str | None:
            write(0.2)
            nodes = c.status()
            names = [it for it in c.projections if nodes[it]["archives"][0]["is_uploading"]]
            return names[0] if len(names) == 1 else None

        write(3)
        uploader = wait_for("one uploader", sole_uploader)
        in_line = [uploader, *(it for it in c.projections if it != uploader)]
        for name in in_line[:5]:
            (c.scratch / str(c.processes[name].pid)).touch()
        write(25)
        now = time.monotonic()
        c.kill(*c.ports)
        done = daybook(
            "restore", "--from", archive, "--keys", c.dir, "--dir", c.scratch / "new",
            "--logs", 1, "--projections", 1, "--base-port", c.ports["proj1"],
        )  # fmt: skip
        done.check_returncode()
        reached = int(done.stdout.split("to position ")[-1].split()[0])
        lost = [at for position, at in acknowledged.items() if position > reached]
        seconds = now - min(lost, default=now)
        line = f"the restore lacks the last {seconds:.0f} s: {len(lost)} acknowledged writes"
        still = max(b - a for a, b in pairwise([*heads.values(), now]))
        line += f", and head stood still for {still:.1f} s"
        print(line)
        return [line] if max(seconds, still) > 10 else []


run(check)
