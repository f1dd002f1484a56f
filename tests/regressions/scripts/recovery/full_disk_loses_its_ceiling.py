"""A disk that is full for a moment deletes its `ceiling`, and does not make it again once it has room (P68, P70).

Needs root or user namespaces. Steps: three log replicas. log3's disk (a tmpfs) is filled. After a power cut log2 cannot open its `vote`, and goes on
from its ceiling, so every replica must raise its own. Space is freed, writes go on, and `status` says that all is well.
After a second power cut log3 cannot open its `vote`. Expected: it goes on from its ceiling. Got: it has none, and nothing is served.
CONTROL=1 never fills the disk.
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
    end = time.monotonic() + 9
    while (c.dir / "log3/filler").exists() and time.monotonic() < end:
        fill(c)  # A start frees a little.
    return c.writes_within(20)


def check() -> list[str]:
    with Sick(logs=3, before_start=small_disk) as c:
        try:
            c.connect().execute("CREATE TABLE t (id int)")
            filler = c.dir / "log3/filler"
            if not CONTROL:
                fill(c)
            if not os.environ.get("STILL_FULL"):
                assert survives_power_cut(c, "log2")
                print("term", c.status()["log3"].get("term"), sorted(os.listdir(c.dir / "log3")))
                filler.unlink(missing_ok=True)
                time.sleep(5)
                assert c.writes_within(20)
                c.settle()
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
