"""The remedy that `status` gives for a failed projection loses records of answered reads.

Steps: a clerk reads on proj2 without a pause. The syncs of proj2's store begin to fail (needs a C compiler), and it
becomes `failed`. The operator does what `status` says: stop it, move its data folder aside, verify, and start it
again.
Expected: every answered read is in daybook.reads (P85), since no disk was lost and every record was synced.
Got: the last reads are missing, and `status` says that nothing is wrong. Their records are in the folder that was
moved aside. docs/operations.md says to copy its read-log-* files, and `status` does not.
CONTROL=1 copies them, as does this script if the remedy names them.
"""

import json
import os
import shutil
import subprocess
import time

import psycopg
from rig import MODES, Cluster, daybook, run, set_mode, wait_for

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int failing(long call, int file) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/proj2/") && !strstr(path, "read-log")
      && access(getenv("BROKEN"), F_OK) == 0) return errno = EIO, -1;
  return syscall(call, file);
}
int fsync(int file) { return failing(SYS_fsync, file); }
int fdatasync(int file) { return failing(SYS_fdatasync, file); }
"""


def check(mode: str) -> list[str]:
    with Cluster(projections=2) as c, c.connect() as admin:
        library, broken = c.scratch / "shim.so", c.scratch / "broken"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        c.stop("proj2")
        c.start("proj2", LD_PRELOAD=str(library), BROKEN=str(broken))
        c.settle()
        admin.execute("CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (1)")
        admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO clerk")
        set_mode(admin, mode, "clerk")
        clerk, answered, deadline = (
            c.connect("proj2", user="clerk", password="pw"),
            0,
            time.monotonic() + 120,
        )
        broken.touch()
        try:
            while time.monotonic() < deadline:
                answered += len(clerk.execute("SELECT * FROM rx WHERE id = 1").fetchall())
        except psycopg.DatabaseError as error:
            print(f"after {answered} reads: {error}")
        wait_for("the failure", lambda: c.status()["proj2"]["state"] == "failed", 10)
        time.sleep(2)
        advice = json.loads(daybook("status", "--config", c.config, "--json").stdout)["advice"]
        print(remedy := " ".join(line["remedy"] for line in advice))

        c.stop("proj2")
        aside = (c.dir / "proj2").rename(c.scratch / "aside")
        print(daybook("verify", "--data", aside).stdout)
        if os.environ.get("CONTROL") == "1" or "read-log" in remedy:
            (c.dir / "proj2").mkdir()
            for file in aside.glob("read-log-*"):
                shutil.copy(file, c.dir / "proj2")
        c.start("proj2")
        c.settle()
        time.sleep(2)
        [(listed,)] = admin.execute(
            "SELECT count(*) FROM daybook.readers('rx', '1') WHERE role = 'clerk'"
        )
        print(daybook("status", "--config", c.config).stdout)
        return [f"{mode}: {answered} reads were answered, and {listed} have a record"] * (
            listed < answered
        )


run(lambda: [line for mode in MODES for line in check(mode)])
