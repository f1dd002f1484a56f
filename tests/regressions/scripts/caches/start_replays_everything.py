"""A new cache that is far behind its snapshot rests on a peer's files, and outlives that peer.

The archive takes no more snapshots here, and the cache gets a tenth of a core, so a replay is long.
Its answers must be a full projection's with each lender, and once none is left.
"""

from caching import SCAN, Caches
from rig import Cluster, run, wait_for

FULL = ["proj1", "proj2", "proj3"]
QUERIES = [
    SCAN,
    "SELECT count(*), sum(n), sum(_position) FROM history('tally') WHERE id % 1000 = 0",
]


def check() -> list[str]:
    with Cluster(projections=3) as c:
        caches = Caches(c)

        def answers(name: str) -> list[object]:
            with c.connect(name) as db:
                return [db.execute(sql).fetchall() for sql in QUERIES]

        c.kill(*FULL)
        with caches.silence("head"):
            c.start(*FULL)
            c.settle()
            caches.lengthen_replay()
            wanted, cache = answers("proj3"), caches.admit()
            caches.start_slowly(cache)
            if not caches.report(cache).get("lender"):
                return ["it replayed everything before it served"]

            def has_sound_base() -> bool:
                node = c.status()[cache]
                lender = node["cache"]["lender"]
                return node["state"] == "serving" and (not lender or c.alive(lender))

            for _ in FULL:
                lender = caches.report(cache)["lender"]
                if answers(cache) != wanted:
                    return [f"it answers wrongly from {lender}'s files"]
                c.kill(lender)
                wait_for(f"it to do without {lender}", has_sound_base)
            return [] if answers(cache) == wanted else ["it answers wrongly after its replay"]


run(check)
