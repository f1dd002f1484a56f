"""While only a cache serves, writes go on and none is archived, but nothing tells of the archive.

Promise: P148, `status` tells of 30 seconds of lag.
Steps: three full projections and a cache. Kill the three, and write through the cache for 35 s.
Expected: `status` names the archive, which lacks all those writes.
Got: it says only that three projections are down. No node has a `daybook_archive_` metric either.
CONTROL=1 leaves one full projection, and takes the archive away instead.
"""

import os
import time

from caching import Caches
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(projections=3) as c:
        caches = Caches(c)
        client = c.connect(caches.add())
        client.execute("CREATE TABLE fill (id INT PRIMARY KEY)")
        if CONTROL:
            client = c.connect()
            caches.archive.rename(c.scratch / "away")
        c.kill("proj2", "proj3", *([] if CONTROL else ["proj1"]))
        for n in range(35):
            client.execute("INSERT INTO fill VALUES (%s)", [n])
            time.sleep(1)
        said = daybook("status", "--config", c.config).stdout
        print(said)
        return (
            [] if "archive" in said else ["35 s of writes are not archived, and status is silent"]
        )


run(check)
