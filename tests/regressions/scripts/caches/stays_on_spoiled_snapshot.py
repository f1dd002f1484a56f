"""A cache that meets a spoiled piece of its snapshot gets a sound snapshot.

Later snapshots list that piece unread, and the archive's own check may be five days away.
CONTROL=1 spoils nothing.
"""

import os

from caching import SCAN, Caches, outcome
from rig import Cluster, run, wait_for


def check() -> list[str]:
    with Cluster(projections=3) as c:
        caches = Caches(c)
        with c.connect() as admin:
            # So that no merge rewrites the rows, and later snapshots have the same file.
            admin.execute(
                "INSERT INTO rx SELECT -n, 0, md5(n::text) FROM generate_series(1, 200000) n"
            )
        cache = caches.add()
        for _ in range(3):
            caches.adopt_next(cache)
        if not os.environ.get("CONTROL"):
            for piece in (caches.archive / "store").iterdir():
                if (size := piece.stat().st_size) > 1 << 20:
                    piece.write_bytes(os.urandom(size))
        with c.connect(cache) as db:
            # The publisher would lend its own copy.
            c.pause("proj1")
            first = outcome(lambda: db.execute(SCAN))
            c.resume("proj1")
            assert first == ("ok" if os.environ.get("CONTROL") else "YD003"), first
            try:
                wait_for("its problem to end", lambda: not caches.report(cache)["problem"])
            except TimeoutError:
                return [f"after a minute: {caches.report(cache)['problem']}"]
            c.kill("proj1", "proj2", "proj3")
            last = outcome(lambda: db.execute(SCAN))
        return [] if last == "ok" else [f"a scan from the new snapshot got {last}"]


run(check)
