"""A new projection whose disk is short of room for three seconds never comes back, though the space is freed (P68).

Needs root, for a tmpfs in a mount namespace of its own. `store_memory_mib` is lowered to keep the data small.
Steps: 40 MB of rows are rewritten 15 times, and the horizon is advanced, so a store takes 40 MB. proj2 starts empty on a
disk of 400 MB, of which another file takes 380. Three seconds later that file is deleted.
Expected: proj2 copies proj1 and serves. Got: it drops the copy, replays expired history for 30 s until the disk is full
of its own files, and then no copy ever fits. It often does so without the other file too.
CONTROL=1 gives it a disk of 2 GB, which holds the expired history as well.
"""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import time

from rig import Cluster, daybook, run, wait_for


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
    began = time.monotonic()
    with contextlib.suppress(TimeoutError):
        wait_for(
            "it", lambda: c.status()["proj2"]["state"] == "serving" or time.sleep(0.3), seconds
        )
        print(f"proj2 serves after {time.monotonic() - began:.1f} s")
        return True
    return False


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
        print(f"proj1 holds {megabytes(c.dir / 'proj1')} MB")
        folder.mkdir()
        size = 2000 if os.environ.get("CONTROL") == "1" else 400
        mount = ["mount", "-t", "tmpfs", "-o", f"size={size}m,mode=700", "tmpfs", folder]
        subprocess.run(mount, check=True)
        try:
            (folder / "other").write_bytes(bytes(380 << 20))
            c.start("proj2")
            time.sleep(3)
            (folder / "other").unlink(missing_ok=True)
            if serves(c, 45):
                return []
            c.kill("proj2")
            c.start("proj2")
            if serves(c, 10):
                return ["proj2 served only after 45 s and a restart"]
            print(daybook("status", "--config", c.config).stdout)
            return [
                f"proj2 does not serve after 45 s and a restart; its own files take {megabytes(folder)} of 400 MB"
            ]
        finally:
            c.kill("proj2")
            subprocess.run(["umount", folder], check=False)


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ:
        command = ["unshare", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})
    run(check)
