"""In a folder whose syncs are slow, the projections keep undoing each other's `head`. Needs cc.

Promises: P147 (about a second behind) and P229 (the loss of the site loses at most 10 s).
Steps: twelve projections archive to a folder, and a client writes five small rows a second. For 25 s each
sync in that folder takes 4 s, and then for 45 s one second, as on a busy NFS server. Nothing fails, and no
other disk is slow. Then every node is killed, and the archive is restored.
Expected: at the end it is under 10 s behind, since one upload takes four syncs.
Got: `archived_position` stands still, and far more is lost.
CONTROL=1 has one projection, with the same syncs and the same writes.
"""

import json
import os
import subprocess
import time

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
SPELL_SECONDS, SECONDS = 25, 70
#: A sync takes as many seconds as the file $SLOWNESS has bytes.
SLOW_SYNC = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    struct stat slowness;
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/busy-archive")
        && stat(getenv("SLOWNESS"), &slowness) == 0)
        sleep(slowness.st_size);
    return syscall(SYS_fsync, fd);
}
"""


def preload(c: Cluster) -> None:
    library = c.scratch / "slow.so"
    command = ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"]
    subprocess.run(command, input=SLOW_SYNC, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(library), SLOWNESS=str(c.scratch / "slow"))


def check() -> list[str]:
    with Cluster(projections=1 if CONTROL else 12, before_start=preload) as c:
        archive, admin, acknowledged = c.scratch / "busy-archive", c.connect(), {}
        admin.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        daybook("archive", "set", "--config", c.config, archive).check_returncode()

        def behind(reached: int, now: float) -> float:
            return now - min((at for p, at in acknowledged.items() if p > reached), default=now)

        slowness, start = c.scratch / "slow", time.monotonic()
        slowness.touch()
        while (now := time.monotonic()) < start + SECONDS:
            os.truncate(slowness, 4 if now < start + SPELL_SECONDS else 1)
            admin.execute("INSERT INTO rx VALUES (%s)", [len(acknowledged)])
            [(position,)] = admin.execute("SHOW daybook.position")
            acknowledged[int(position)] = time.monotonic()
            time.sleep(0.2)
        status = json.loads(daybook("archive", "status", "--config", c.config, "--json").stdout)
        lag = behind(status["archived_position"], now)
        c.kill(*c.ports)
        done = daybook(
            "restore", "--from", archive, "--keys", c.dir, "--dir", c.scratch / "new",
            "--logs", 1, "--projections", 1, "--base-port", c.ports["proj1"],
        )  # fmt: skip
        done.check_returncode()
        lost = behind(int(done.stdout.split("to position ")[-1].split()[0]), now)
        line = f"archived_position is {lag:.0f} s behind, and the last {lost:.0f} s are lost"
        print(line)
        return [line] if lag > 25 or lost > 15 else []


run(check)
