"""While its archive hangs, a cache still answers from what it has kept.

Moving the horizon reads old entries' times. A cache that waited for those held up its read log too.
CONTROL=1 sets no retention.
"""

import os
import time

from caching import Caches, outcome
from rig import Cluster, run

KEPT = "SELECT note FROM rx WHERE id = 1"


def check() -> list[str]:
    with Cluster(projections=3) as c:
        caches = Caches(c)
        cache = caches.add()
        db, began = c.connect(cache), time.monotonic()
        for _ in range(3000):
            db.execute(f"SET daybook.reason = '{os.urandom(200).hex()}'")
            db.execute("UPDATE rx SET fills = fills + 1 WHERE id = 2")
        db.execute("RESET daybook.reason")
        caches.adopt_next(cache)
        for _ in range(20):
            db.execute(KEPT)
            time.sleep(0.1)
        if not os.environ.get("CONTROL"):
            db.execute(f"CALL daybook.set_retention('{time.monotonic() - began + 2:.0f} seconds')")
        c.kill("proj1", "proj2", "proj3")
        db.execute("SET daybook.wait_limit = '3s'")
        with caches.silence():
            for _ in range(150):
                if (got := outcome(lambda: db.execute(KEPT))) != "ok":
                    return [f"a row that it has kept got {got}"]
                time.sleep(0.1)
        return []


run(check)
