"""After a power cut, one replica whose disk is full and whose `vote` does not open keeps the cluster down (P68, P70).

Needs root or user namespaces. Steps: three log replicas. Fill log3's disk (a tmpfs), and cut the power. log3 cannot open its `vote`.
Expected: it goes on from its `ceiling`. Got: there is no room for `vote.new`, and nothing is served. CONTROL=1 leaves room.
"""

import os
import shutil
import subprocess
import sys
import time

from rig import run
from sick import CONTROL, Sick

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def small_disk(c: Sick) -> None:
    folder, aside = c.dir / "log3", c.scratch / "aside"
    folder.rename(aside)
    folder.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "small", folder], check=True
    )
    shutil.copytree(aside, folder, dirs_exist_ok=True)


def fill(c: Sick) -> None:
    with (c.dir / "log3/filler").open("ab") as filler:
        subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL, check=False)


def survives_power_cut(c: Sick, sick: str) -> bool:
    c.kill(*c.ports)
    c.forget(*c.ports)
    bad = c.dir / sick / "vote"
    held.append(bad.open())  # so that no new file gets its inode
    (c.faults(sick) / f"open{bad.stat().st_ino}").touch()
    c.start(*c.ports)
    time.sleep(3)
    if (c.dir / "log3/filler").exists():
        fill(c)  # A start frees a little.
    return c.writes_within(20)


def check() -> list[str]:
    with Sick(logs=3, before_start=small_disk) as c:
        try:
            c.connect().execute("CREATE TABLE t (id int)")
            if not CONTROL:
                fill(c)
            print("log3 has a ceiling:", (c.dir / "log3/ceiling").exists())
            return (
                []
                if survives_power_cut(c, "log3")
                else ["log3 never replaces its vote, and nothing is served"]
            )
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", "-l", c.dir / "log3"], check=False)


held: list[object] = []
run(check)
