"""A new projection whose disk is short of room for a while still never comes back once the space is freed (P68).

Needs root, for a tmpfs in a mount namespace of its own. `store_memory_mib` is lowered to keep the data small.
As in dropped_copy_never_returns: a store takes 40 MB, its expired history 600 MB, and proj2 starts empty on 400 MB.
CASE picks the trigger (default `restart`). CONTROL=1 leaves it out, on the same disk.
  long:    another file takes 380 MB for 20 s, where the earlier script has 3 s (one run in three)
  restart: the same for 4 s, and proj2 is restarted when the file is deleted
  peer:    no other file; proj1 is paused until proj2's replay has nearly filled the disk
"""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import time

from rig import Cluster, daybook, run, wait_for

CASE = "none" if os.environ.get("CONTROL") == "1" else os.environ.get("CASE", "restart")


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
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", folder], check=True
        )
        try:
            if CASE in ("long", "restart"):
                (folder / "other").write_bytes(bytes(380 << 20))
                c.start("proj2")
                time.sleep(20 if CASE == "long" else 4)
                if CASE == "restart":
                    c.stop("proj2")
                (folder / "other").unlink()
                if CASE == "restart":
                    c.start("proj2")
            elif CASE == "peer":
                c.pause("proj1")
                c.start("proj2")
                with contextlib.suppress(TimeoutError):
                    wait_for("the replay", lambda: megabytes(folder) > 370, 30)
                c.resume("proj1")
            else:
                c.start("proj2")
            if serves(c, 45):
                return []
            print(daybook("status", "--config", c.config).stdout)
            c.kill("proj2")
            c.start("proj2")
            if serves(c, 10):
                return ["proj2 served only after 45 s and a restart"]
            used = f"its own files take {megabytes(folder)} of 400 MB, and proj1's {megabytes(c.dir / 'proj1')}"
            return [f"{CASE}: proj2 does not serve after 45 s and a restart; {used}"]
        finally:
            c.kill("proj2")
            subprocess.run(["umount", folder], check=False)


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ:
        command = ["unshare", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})
    run(check)
