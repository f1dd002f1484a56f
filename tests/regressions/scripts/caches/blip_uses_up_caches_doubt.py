"""After one short outage of the archive's mount, a cache never reports real damage in that snapshot.

Promise: docs/caches.md, "The archive has lost or spoiled a piece: The cache has the snapshot read again at
once, and a whole new one follows". docs/snapshots.md: it is read again "once a cache has met damage in it".
Steps: the publisher is down. The archive's folder is away for one query, and comes back whole. Later a
piece of the snapshot is spoiled, and the cache meets that.
Expected: a new snapshot, after which the cache answers again.
Got: YD003 for good. The archive's own check is five days away.
CONTROL=1 leaves the outage out.
"""

import os
import time

from caching import SCAN, Caches, outcome
from rig import Cluster, run, wait_for

CONTROL = bool(os.environ.get("CONTROL"))
SECONDS = 30


def check() -> list[str]:
    with Cluster(projections=3) as c:
        caches = Caches(c)
        cache = caches.add()
        # The publisher would lend its own copy.
        c.kill("proj1")
        with c.connect(cache) as db:

            def scan() -> str:
                return outcome(lambda: db.execute(SCAN))

            if not CONTROL:
                # So that only the cache meets the outage, as if it had a mount of its own.
                c.pause("proj2", "proj3")
                away = caches.archive.rename(c.scratch / "away")
                assert scan() == "YD003"
                time.sleep(1.5)
                away.rename(caches.archive)
                c.resume("proj2", "proj3")
            time.sleep(4)
            assert scan() == "ok"
            wait_for("its problem to end", lambda: not caches.report(cache)["problem"])

            for piece in (caches.archive / "store").iterdir():
                if (size := piece.stat().st_size) > 1 << 20:
                    piece.write_bytes(os.urandom(size))
            spoiled = caches.report(cache)["snapshot_position"]
            # A peer that happened to flush at the publisher's positions would lend the same file.
            c.pause("proj2", "proj3")
            assert scan() == "YD003"
            c.resume("proj2", "proj3")

            def is_mended() -> bool:
                return scan() == "ok" and caches.report(cache)["snapshot_position"] > spoiled

            try:
                wait_for("an answer from a new snapshot", is_mended, SECONDS)
            except TimeoutError:
                return [f"after {SECONDS} s a scan gets {scan()}: {caches.report(cache)}"]
        return []


run(check)
