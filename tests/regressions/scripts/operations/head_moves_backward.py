"""Two backups at once can move `head` backward. The last part can then be lost, and `verify` and `restore` do not notice.

Needs a C compiler, to stall the first run at its first rename of `head`, as a slow disk would. The second run saves a later
write and exits with 0. Its part is then deleted. Expected: `verify` names the missing file, as backup.md says.
CONTROL=1 lets the first run finish before the second.
"""

import os
import subprocess

from rig import DAYBOOK, Cluster, daybook, run, wait_for

SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
  static int renames;
  if (!strcmp(strrchr(to, '/'), "/head") && !renames++) {
    close(creat(getenv("HELD"), 0600));
    while (access(getenv("HELD"), F_OK) == 0) usleep(10000);
  }
  return syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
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
            if os.environ.get("CONTROL") == "1":
                held.unlink()
                first.wait(60)
            db.execute("INSERT INTO t VALUES (1)")
            daybook(*backup).check_returncode()
            held.unlink(missing_ok=True)
            first.wait(60)
        finally:
            first.kill()
        max(folder.glob("part-*")).unlink()
        commands = [
            ["verify", "--data", folder, "--keys", c.config],
            [
                "restore",
                "--from",
                folder,
                "--keys",
                c.dir,
                "--dir",
                c.scratch / "new",
                "--logs",
                1,
                "--projections",
                1,
            ],
        ]
        return [
            f"{it[0]} exits with 0, though the last part is lost"
            for it in commands
            if not daybook(*it).returncode
        ]


run(check)
