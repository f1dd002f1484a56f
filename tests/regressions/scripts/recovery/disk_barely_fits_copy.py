"""A new projection's disk is a twentieth larger than its peer's store, which leaves no room to merge.
Expected: `status` says how much it needs and has, and it serves once its disk has grown by a little more than the difference.
Needs root, for a tmpfs in a mount namespace of its own. The data is that of kept_copy_never_fits. CONTROL=1 gives it ten times the room.
"""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import time

from rig import Cluster, run, wait_for

ROOM = 10 if os.environ.get("CONTROL") == "1" else 1.05


def megabytes(folder) -> int:
    total = 0
    for file in folder.iterdir():
        with contextlib.suppress(OSError):
            total += file.stat().st_size
    return total >> 20


def prepare(c: Cluster) -> None:
    text = re.sub(r"store_memory_mib = \d+", "store_memory_mib = 128", c.config.read_text())
    c.config.write_text(text)


def serves(c: Cluster, seconds: int) -> bool:
    with contextlib.suppress(TimeoutError):
        return wait_for(
            "it", lambda: c.status()["proj2"]["state"] == "serving" or time.sleep(0.3), seconds
        )
    return False


def sizes(c: Cluster) -> re.Match[str] | None:
    problem = c.status()["proj2"].get("problem") or ""
    return re.search(r"needs (\d+) MiB, and there is room for (\d+) MiB", problem)


def check() -> list[str]:
    with Cluster(projections=2, before_start=prepare) as c:
        db, folder = c.connect(options="-c daybook.wait_limit=60s"), c.dir / "proj2"
        c.stop("proj2")
        shutil.rmtree(folder)
        db.execute("CREATE TABLE scans (id int PRIMARY KEY, image bytea, n int)")
        for key in range(4000):
            db.execute("INSERT INTO scans VALUES (%s, %b, 0)", (key, os.urandom(10_000)))
        for _ in range(15):
            for key in range(0, 4000, 10):
                db.execute("UPDATE scans SET n = n + 1 WHERE id >= %s AND id < %s", (key, key + 10))
        db.execute(f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})")
        wait_for("cleanup", lambda: megabytes(c.dir / "proj1") < 60, 90)
        folder.mkdir()
        time.sleep(10)  # for the last merges
        size = int(megabytes(c.dir / "proj1") * ROOM)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size}m,mode=700", "tmpfs", folder], check=True
        )
        try:
            c.start("proj2")
            if ROOM < 9 / 8:
                needed, room = map(int, wait_for("the sizes", lambda: sizes(c), 20).groups())
                if not size - 8 <= room <= size < needed <= (size + 2) * 9 / 8:
                    return [f"on {size} MiB it says that it needs {needed} and has {room}"]
                size += needed - room + 1
                subprocess.run(["mount", "-o", f"remount,size={size}m", folder], check=True)
            return [] if serves(c, 20) else [f"proj2 does not serve on {size} MB"]
        finally:
            c.kill("proj2")
            subprocess.run(["umount", folder], check=False)


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ:
        command = ["unshare", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})
    run(check)
