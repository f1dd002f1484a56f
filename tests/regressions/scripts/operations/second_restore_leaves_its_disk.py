"""An interrupted restore cannot be run again if a node's folder is on a disk of its own.

Needs root, or user namespaces, for a tmpfs.
Promise: P124, an interrupted `restore` can be run again.
Steps: `new/log1` is 1: a mount point, 2: a link to an empty folder on another disk. A restore fails
midway, because a part is away for a moment. The part comes back, and the same command is run again.
Expected: a cluster, with its log on that disk, as a first restore gives.
Got, 1: "Device or resource busy" at every try. 2: exit 0, but the link is deleted, and the log is
on the disk of --dir.
CONTROL=1 leaves out the restore that fails.
"""

import os
import subprocess
import sys

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def check() -> list[str]:
    with Cluster() as c:
        backup, disk, wrong = c.scratch / "backup", c.scratch / "disk", []
        for n in range(3):
            c.connect().execute(f"CREATE TABLE t{n} (id INT)")
            daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        middle = sorted(backup.glob("part-*"))[1]

        def restore(name: str) -> subprocess.CompletedProcess[str]:
            command = ["restore", "--from", backup, "--keys", c.dir, "--dir", c.scratch / name]
            command += ["--logs", 1, "--projections", 1, "--base-port", c.ports["proj1"] + 10]
            if not CONTROL:
                away = middle.rename(c.scratch / "away")
                assert daybook(*command).returncode
                away.rename(middle)
            return daybook(*command)

        mount = c.scratch / "mounted" / "log1"
        mount.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "disk", mount], check=True)
        try:
            if (done := restore("mounted")).returncode:
                wrong.append(f"a mount point: {done.stderr.strip()}")
        finally:
            subprocess.run(["umount", mount], check=False)

        disk.mkdir(mode=0o700)
        (c.scratch / "linked").mkdir()
        (c.scratch / "linked" / "log1").symlink_to(disk)
        if restore("linked").returncode == 0 and not (disk / "vote").exists():
            wrong.append("a link: the restore succeeded, and the log is not on its disk")
        return wrong


run(check)
