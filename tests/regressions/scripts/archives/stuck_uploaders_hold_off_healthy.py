"""Projections whose writes to the archive hang keep the healthy ones from stepping in. Needs cc.

Promises: P147 ("also when the projection that writes it fails") and P229 (a lost site loses at most 10 s).
Steps: seven projections archive five small rows a second. Syncs in the archive hang for the uploader and the next
four in line, as on one machine whose mount is stuck. The others reach it well. 25 s later the site is lost.
Expected: another steps in, and `head` never stands still for 10 s.
Got: they wait 7 s for each that says that it is at work. All 25 s are lost.
CONTROL=1 hangs only the uploader.
"""

import os
import subprocess
import time
from itertools import pairwise

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
#: A process's syncs in the archive wait while $HUNG has a file named for its id.
HUNG_MOUNT = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    char link[64], path[4096] = "", flag[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    snprintf(flag, sizeof flag, "%s/%d", getenv("HUNG"), getpid());
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/shared-archive"))
        while (access(flag, F_OK) == 0) usleep(50000);
    return syscall(SYS_fsync, fd);
}
"""


def preload(c: Cluster) -> None:
    library = c.scratch / "hung.so"
    command = ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"]
    subprocess.run(command, input=HUNG_MOUNT, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(library), HUNG=str(c.scratch))


def check() -> list[str]:
    with Cluster(projections=7, before_start=preload) as c:
        archive, admin, acknowledged = c.scratch / "shared-archive", c.connect(), {}
        admin.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        daybook("archive", "set", "--config", c.config, archive).check_returncode()

        heads: dict[bytes, float] = {}

        def write(seconds: float) -> None:
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                admin.execute("INSERT INTO rx VALUES (%s)", [len(acknowledged)])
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
        for name in in_line[: 1 if CONTROL else 5]:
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
