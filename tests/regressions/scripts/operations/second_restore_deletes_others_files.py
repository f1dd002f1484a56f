"""A second `restore` deletes files that are not its own from the folder that `bundles` links to.

Needs root or user namespaces, for a tmpfs in a mount namespace of its own.

Promise: a restore clears only what its own unfinished run left.
Steps: `new/bundles` is a link to an empty transfer disk. While the restore reads the backup (hours, in
life; here it is paused), the operator saves the old cluster's keys on that disk. The restore
fails, since the disk is too small for a bundle. The disk is enlarged, and the same command is run again.
Expected: the operator's files stay. Got: they are deleted, with no word.
CONTROL=1 saves them after the first run has ended.
"""

import os
import shutil
import signal
import subprocess
import sys

from rig import DAYBOOK, Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        backup, disk, new = (c.scratch / it for it in ("backup", "disk", "new"))
        db.execute("CREATE TABLE t (b BYTEA)")
        for _ in range(60):
            db.execute("INSERT INTO t VALUES (%b)", (os.urandom(1 << 18),))
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        disk.mkdir()
        new.mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=4m,mode=700", "tmpfs", disk], check=True
        )
        try:
            (new / "bundles").symlink_to(disk)
            command = ["restore", "--from", backup, "--keys", c.dir, "--dir", new]
            command += [
                "--log",
                f"127.0.0.1:{c.base_port + 10}",
                "--projection",
                f"127.0.0.1:{c.base_port + 11}",
            ]
            first = subprocess.Popen([DAYBOOK, *map(str, command)], stdout=subprocess.DEVNULL)
            wait_for("the restore to begin", (new / "keys").exists)
            first.send_signal(signal.SIGSTOP)
            assert not list(disk.iterdir())
            if not CONTROL:
                shutil.copytree(c.dir / "keys", disk / "old-keys")
            first.send_signal(signal.SIGCONT)
            assert first.wait()
            subprocess.run(["mount", "-o", "remount,size=100m", disk], check=True)
            if CONTROL:
                shutil.copytree(c.dir / "keys", disk / "old-keys")
            again = daybook(*command)
            print(again.returncode, again.stderr, os.listdir(disk))
            return ["the operator's old-keys/ was deleted"] * (
                not (disk / "old-keys/operator/checkpoint.key").exists()
            )
        finally:
            subprocess.run(["umount", disk], check=False)


if "OWN_MOUNTS" not in os.environ:
    command = [
        "unshare",
        "--mount",
        *["--map-root-user"] * (os.geteuid() != 0),
        sys.executable,
        *sys.argv,
    ]
    os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})
run(check)
