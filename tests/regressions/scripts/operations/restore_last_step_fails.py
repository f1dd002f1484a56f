"""A restore that is killed just before it writes cluster.toml cannot be run again, though backup.md says to.

Needs a C compiler, to send the SIGKILL as `unfinished` has been removed, or is about to be renamed. CONTROL=1 sends it on the other side of that step.
"""

import os
import subprocess

from rig import DAYBOOK, Cluster, daybook, run

SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int unlink(const char *path) {
  int is_flag = strstr(path, "/unfinished") != 0;
  if (is_flag && getenv("CONTROL")) raise(SIGKILL);
  int result = syscall(SYS_unlinkat, AT_FDCWD, path, 0);
  if (is_flag) raise(SIGKILL);
  return result;
}
int rename(const char *from, const char *to) {
  int is_flag = strstr(from, "/unfinished") != 0;
  if (is_flag && !getenv("CONTROL")) raise(SIGKILL);
  int result = syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
  if (is_flag) raise(SIGKILL);
  return result;
}
"""


def check() -> list[str]:
    with Cluster() as c:
        shim, folder = c.scratch / "shim.so", c.scratch / "backup"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        daybook("backup", "--config", c.config, "--to", folder).check_returncode()
        restore = [
            "restore",
            "--from",
            folder,
            "--keys",
            c.dir,
            "--dir",
            c.scratch / "new",
            "--logs",
            "1",
            "--projections",
            "1",
        ]
        subprocess.run(
            [DAYBOOK, *restore], env={**os.environ, "LD_PRELOAD": str(shim)}, check=False
        )
        if (c.scratch / "new/cluster.toml").exists():
            return []
        again = daybook(*restore)
        return [f"the second run says: {again.stderr.strip()}"] * bool(again.returncode)


run(check)
