"""A log replica whose disk fills before its first floor never trims, and then exits at every start.

Needs root, or user namespaces, for a small tmpfs.
Promise: P68, a full disk stops only that node's writing. docs/formats.md: the floor is overwritten in place
"so that a full disk can be trimmed".
Steps: trimming is on, but nothing has been trimmed yet. log3 stops, and its disk is filled but for 64 KiB.
The others trim. log3 starts, is given the leader's floor, and is restarted.
CONTROL=1 lets every replica trim once before that, so that the floor's two files are there.
Expected: it takes the floor and unlinks its old files. At the least it starts, and waits for space.
Got: it takes no floor. At each later start it exits with "cannot write floor: No space left on device".
"""

import os
import shutil
import subprocess
import sys
import time

from rig import Cluster, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def own_disk(c: Cluster) -> None:
    folder, first = c.dir / "log3", c.scratch / "first"
    folder.rename(first)
    folder.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=128m,mode=700", "small", folder], check=True
    )
    shutil.copytree(first, folder, dirs_exist_ok=True)


def floor(c: Cluster, name: str) -> int:
    return int(c.status()[name].get("trim", {}).get("floor_position", 0))


def check() -> list[str]:
    with Cluster(logs=3, before_start=own_disk) as c:
        folder = c.dir / "log3"
        try:
            archives = Archives(c)
            if CONTROL:
                archives.trim()
            else:
                archives.run("trim", "--keep-mib", 6, "--keys", archives.safe).check_returncode()
            last = c.status()["log3"]["last_position"]
            c.stop("log3")
            (folder / "spare").unlink(missing_ok=True)
            room = shutil.disk_usage(folder).free
            (folder / "another-program").write_bytes(bytes(room - (64 << 10)))
            for _ in range(20):
                if min(floor(c, "log1"), floor(c, "log2")) > last + 5:
                    break
                archives.fill(4)
                time.sleep(1)
            wait_for("floors", lambda: min(floor(c, "log1"), floor(c, "log2")) > last + 5)
            wrong = []
            for attempt in range(3):
                c.start("log3")
                time.sleep(3)
                if not c.alive("log3"):
                    wrong.append(f"log3 exits: {c.output('log3').read_text().splitlines()[-1]}")
                elif attempt == 0:
                    print("floors:", archives.floors())
                c.stop("log3")
            return wrong
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", folder], check=False)


run(check)
