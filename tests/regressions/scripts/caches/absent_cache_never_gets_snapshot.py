"""A cache that was stopped while the archive moved never serves again, if the log is short (P180).

Steps: the log has under 1,000 entries. The cache is stopped. `archive set` names a new folder alone. No cache names the
old one in `status --json`, so it is deleted, as docs/caches.md allows. The cache is started.

Expected: within 60 s it has a snapshot made in the new archive, and answers.
Got: YD003 to everything, until someone runs `archive snapshot`.

CONTROL=1 leaves the cache running through the move. CONTROL=2 first writes 1,000 entries, so a snapshot comes by itself.
"""

import os
import shutil
import time

import psycopg
from caching import SCAN, Caches
from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL", "")


def check() -> list[str]:
    with Cluster(projections=3) as c:
        caches, admin = Caches(c), c.connect()
        cache = caches.add()
        for _ in range(1000 if CONTROL == "2" else 0):
            admin.execute("UPDATE rx SET fills = fills + 1 WHERE id = 1")
        if CONTROL != "1":
            c.stop(cache)
        caches.run("archive", "set", c.scratch / "second")
        status = ["status", "--json", "--config", c.config]
        wait_for("the move", lambda: f'"{caches.archive}"' not in daybook(*status).stdout)
        shutil.rmtree(caches.archive)
        # New files, as merges would make in time.
        for name in c.projections[:3]:
            c.stop(name)
            shutil.rmtree(c.dir / name)
            c.start(name)
            wait_for(name, lambda: c.status()[name]["state"] == "serving")  # noqa: B023
        if CONTROL != "1":
            c.start(cache)
        deadline = time.monotonic() + 60
        while True:
            try:
                c.connect(cache).execute(SCAN)
                return []
            except psycopg.Error as error:
                if time.monotonic() > deadline:
                    return [f"after 60 s: {' '.join(str(error).split())[:300]}"]
                time.sleep(0.5)


run(check)
