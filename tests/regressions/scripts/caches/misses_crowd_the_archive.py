"""A publisher lends its snapshot's files after a cleanup too, and equal misses share one fetch."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

from caching import SCAN, Caches
from rig import Cluster, run, wait_for

READERS = 50


def has_cleaned_up(port: int) -> bool:
    node = HTTPConnection("127.0.0.1", port)
    node.request("GET", "/metrics")
    return bool(re.search(rb"store_dropped_versions_total \d{5}", node.getresponse().read()))


def check() -> list[str]:
    with Cluster(projections=3) as c:
        caches, wrong = Caches(c), []
        cache = caches.add()
        admin = c.connect()

        def from_archive() -> int:
            return caches.report(cache)["archive_fetches"]

        admin.execute("DELETE FROM rx WHERE id % 2 = 1")
        (position,) = admin.execute("SHOW daybook.position").fetchone()
        admin.execute(f"CALL daybook.advance_horizon({position})")
        wait_for("cleanups", lambda: all(has_cleaned_up(c.ports[it]) for it in c.projections[:3]))
        time.sleep(3)
        before = from_archive()
        c.connect(cache).execute(SCAN)
        if (count := from_archive() - before) > 300:
            wrong.append(f"after a cleanup, a scan read the archive {count} times")

        c.kill("proj1", "proj2", "proj3", cache)
        caches.start(cache)
        readers = [c.connect(cache) for _ in range(READERS)]
        before, lookup = from_archive(), "SELECT note FROM rx WHERE id = 10000"
        with ThreadPoolExecutor(READERS) as pool:
            with caches.silence():
                answers = [pool.submit(db.execute, lookup) for db in readers]
                time.sleep(2)
            assert len({it.result().fetchone() for it in answers}) == 1
        if (count := from_archive() - before) > READERS / 2:
            wrong.append(f"{READERS} lookups of one row read the archive {count} times")
        return wrong


run(check)
