"""A backup that stalls at its rename of `head`, and is killed there, still moves `head` back over a later run's.

Needs a C compiler. A process in a stalled rename dies only once that returns, so the shim does the same.
The later run's part is then deleted. Expected: `verify` names it. CONTROL=1 does not kill the stalled run.
"""

import os
import subprocess

from rig import DAYBOOK, Cluster, daybook, run, wait_for

SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
  static int calls;
  int is_held = !strcmp(strrchr(to, '/'), "/head") && !calls++;
  if (is_held) {
    close(creat(getenv("HELD"), 0600));
    while (access(getenv("HELD"), F_OK) == 0) usleep(10000);
  }
  int result = syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
  if (is_held && !getenv("CONTROL")) raise(SIGKILL);
  return result;
}
"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        shim, held, folder = c.scratch / "shim.so", c.scratch / "held", c.scratch / "backup"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        db.execute("CREATE TABLE t (id int PRIMARY KEY)")
        backup = ["backup", "--config", c.config, "--to", folder]
        first = subprocess.Popen(
            [DAYBOOK, *backup], env={**os.environ, "LD_PRELOAD": str(shim), "HELD": str(held)}
        )
        try:
            wait_for("the rename", held.exists)
            db.execute("INSERT INTO t VALUES (1)")
            daybook(*backup).check_returncode()
            held.unlink()
            first.wait(60)
        finally:
            first.kill()
        max(folder.glob("part-*")).unlink()
        code = daybook("verify", "--data", folder, "--keys", c.config).returncode
        return ["verify exits with 0, though the last part is lost"] * (code == 0)


run(check)
