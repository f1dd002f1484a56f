"""A cache whose pages have filled its disk gives them up, and goes on storing the log's entries.

Its folder is a small tmpfs, which needs root or user namespaces.
"""

import os
import shutil
import subprocess
import sys

from caching import SCAN, Caches
from rig import Cluster, run, wait_for

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})

ROOM_BYTES = 4 << 20


def check() -> list[str]:
    with Cluster(projections=3) as c:
        caches = Caches(c)
        cache = caches.admit(mib=64)
        (folder := c.dir / cache).mkdir()
        mount = ["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "small", str(folder)]
        subprocess.run(mount, check=True)
        try:
            caches.start(cache)
            caches.adopt_next(cache)
            (folder / "other").write_bytes(bytes(shutil.disk_usage(folder).free - ROOM_BYTES))
            db, full = c.connect(cache), c.connect()
            for _ in range(3):
                if db.execute(SCAN).fetchall() != full.execute(SCAN).fetchall():
                    return ["a scan differs from a full projection's"]
                db.execute("UPDATE rx SET note = reverse(note) WHERE id <= 1000")
                written = c.status()[cache]["applied_position"]
                wait_for("a flush", lambda at=written: c.status()[cache]["durable_position"] >= at)
                caches.adopt_next(cache)
            assert "the store met a problem" in c.output(cache).read_text(), "it never filled"
            return []
        finally:
            c.kill(cache)
            subprocess.run(["umount", folder], check=True)


run(check)
