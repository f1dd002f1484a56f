"""Two commands exit with 0 for output that is not kept. Needs root: it mounts a small ext4 image of its own.

Steps, 1: export a table to a file, change the table, and export it to the same name. Once that has exited with 0, cut the
power, by shutting the file system down without a flush of its journal, and mount it again.
Expected: the second export, as a backup or a receipt would be kept.
Got: the first one, with the old rows. The file is synced before its rename, and the folder never is.

Steps, 2: `daybook receipt keys`, with its output on a full disk.
Expected: a failure, as from `sql`, `export` and `receipt`. Got: exit 0, and no keys.
"""

import fcntl
import os
import struct
import subprocess
import sys
from pathlib import Path

from rig import DAYBOOK, Cluster, daybook, run

SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


def call(*command: object) -> None:
    subprocess.run([*map(str, command)], check=True)


def cut_power(folder: Path) -> None:
    assert folder.is_mount(), "only the script's own image may be shut down"
    handle = os.open(folder, os.O_RDONLY)
    fcntl.ioctl(handle, SHUTDOWN, WITHOUT_FLUSH)
    os.close(handle)


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        image, disk = c.scratch / "image", c.scratch / "disk"
        disk.mkdir()
        call("mkfs.ext4", "-q", image, "32M")
        call("mount", "-o", "loop", image, disk)
        db.execute("CREATE TABLE rx (drug text); INSERT INTO rx VALUES ('warfarin')")
        export = ["export", "--config", c.config, "--output", disk / "rx.csv", "--table", "rx"]
        daybook(*export).check_returncode()
        call("sync", "--file-system", disk)
        db.execute("UPDATE rx SET drug = 'aspirin'")
        daybook(*export).check_returncode()
        cut_power(disk)
        call("umount", disk)
        call("mount", "-o", "loop", image, disk)
        got = (disk / "rx.csv").read_text().split()
        call("umount", disk)
        if got != ["drug", "aspirin"]:
            wrong.append(f"export: expected aspirin after the power cut, got {got}")

        with open("/dev/full", "w") as full:
            keys = subprocess.run(
                [DAYBOOK, "receipt", "keys", "--config", c.config], stdout=full, check=False
            )
        if keys.returncode == 0:
            wrong.append("receipt keys: expected a failure on a full disk, got exit 0")
        return wrong


# Its mounts are private, and end with it.
if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__, "--inside"])
run(check)
