"""A log replica that restarts on a full btrfs deletes its sound `ceiling`. The build before the change keeps it.

Needs root, a loop device, mkfs.btrfs and a C compiler.
Promise: crates/log/README.md, "After a reboot it goes on from its `ceiling`"; P68, P70.
Steps: one of three replicas is on btrfs, which another file fills. It is restarted. Then every machine loses power,
space is freed, and that replica's `vote` does not open. CONTROL=1 leaves out the restart.
Expected: it goes on from its ceiling, and writes resume.
Got: the file went at the restart, so the replica takes no part, and nothing is served.
"""

import os
import shutil
import subprocess
import sys
import time
from contextlib import suppress

from rig import run
from sick import CONTROL, Sick

if "OWN_MOUNTS" not in os.environ:
    command = ["unshare", "--mount", sys.executable, *sys.argv]
    os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})


def own_disk(c: Sick) -> None:
    folder, first, image = c.dir / "log3", c.scratch / "first", c.scratch / "image"
    folder.rename(first)
    folder.mkdir()
    image.touch()
    os.truncate(image, 300 << 20)
    subprocess.run(["mkfs.btrfs", "-q", image], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)
    shutil.copytree(first, folder, dirs_exist_ok=True)


def fill(c: Sick) -> None:
    for size in (1 << 20, 4096) * 3:
        with suppress(OSError), (c.dir / "log3/filler").open("ab", buffering=0) as out:
            while True:
                out.write(os.urandom(size))
        subprocess.run(["sync", "-f", c.dir / "log3"], check=False)


def steps(c: Sick) -> list[str]:
    folder = c.dir / "log3"
    c.connect().execute("CREATE TABLE t (id INT)")
    fill(c)
    if not CONTROL:
        c.stop("log3")
        fill(c)
        c.start("log3")
    time.sleep(5)
    c.kill(*c.ports)
    c.forget(*c.logs)
    (folder / "filler").unlink()
    subprocess.run(["sync", "-f", folder], check=False)
    size = (folder / "ceiling").stat().st_size if (folder / "ceiling").exists() else 0
    (c.faults("log3") / f"open{(folder / 'vote').stat().st_ino}").touch()
    c.start(*c.ports)
    return [] if c.writes_within(30) else [f"no write in 30 s; the ceiling has {size} bytes"]


def check() -> list[str]:
    with Sick(logs=3, before_start=own_disk) as c:
        try:
            return steps(c)
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", "-l", c.dir / "log3"], check=False)


run(check)
