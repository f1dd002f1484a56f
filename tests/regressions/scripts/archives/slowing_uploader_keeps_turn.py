"""An uploader whose own mount gets slower keeps the turn, and the healthy projections wait. Needs cc.

Promises: P147 ("about a second behind") and P229 (a lost site loses at most 10 s).
Steps: three projections archive five rows a second. For the uploader alone, a sync in the archive goes from 0.5 s to 4.6 s
within a minute. The others reach it well. Then the site is lost.
Expected: another has stepped in, and under 10 s are lost.
Got: each slow step lengthens the uploader's own next turn, so nobody steps in.
CONTROL=1 makes it that slow at once.
"""

import os
import subprocess
import time

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
#: A process's syncs in the archive take a millisecond for each byte of the file in $SLOW that is named for its id.
SLOW_MOUNT = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    char link[64], path[4096] = "", flag[4096];
    struct stat it;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    snprintf(flag, sizeof flag, "%s/%d", getenv("SLOW"), getpid());
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/shared-archive"))
        for (long ms = 0; stat(flag, &it) == 0 && ms < it.st_size; ms += 20) usleep(20000);
    return syscall(SYS_fsync, fd);
}
"""


def preload(c: Cluster) -> None:
    library = c.scratch / "slow.so"
    command = ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"]
    subprocess.run(command, input=SLOW_MOUNT, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(library), SLOW=str(c.scratch))


def check() -> list[str]:
    with Cluster(projections=3, before_start=preload) as c:
        archive, admin, acknowledged = c.scratch / "shared-archive", c.connect(), {}
        admin.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        daybook("archive", "set", "--config", c.config, archive).check_returncode()

        def write(seconds: float) -> None:
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                admin.execute("INSERT INTO rx VALUES (%s)", [len(acknowledged)])
                position = int(admin.info.parameter_status("daybook.position"))
                acknowledged[position] = time.monotonic()
                time.sleep(0.2)

        def uploaders() -> list[str]:
            write(0.2)
            nodes = c.status()
            return [it for it in c.projections if nodes[it]["archives"][0]["is_uploading"]]

        write(5)
        (uploader,) = wait_for("one uploader", lambda: len(it := uploaders()) == 1 and it)
        (delay := c.scratch / str(c.processes[uploader].pid)).touch()
        for second in range(66):
            os.truncate(delay, 500 + 70 * (59 if CONTROL else min(second, 59)))
            write(1)
        print(f"{uploader} was slowed; uploading now: {uploaders()}")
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
        print(line)
        return [line] if seconds > 10 else []


run(check)
