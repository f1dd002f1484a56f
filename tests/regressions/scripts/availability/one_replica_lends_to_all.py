"""The followers share the lending of a large entry, wherever the feeds have just moved to.

Steps: five log replicas and four projections, with a relay on each link. Two followers stand still
for a moment, as a large entry makes them, so that their projections follow others. Then 60 MB commit.
Expected: each follower lends most of it to one projection.
Got: some lent nothing. With twelve projections, eight asked one replica, and their clients waited over 2 s.
"""

import os
import time

from links import Linked
from rig import run

ROW_BYTES = 15_000_000


def check() -> list[str]:
    with Linked(logs=5, projections=4) as c, c.connect() as db:
        db.execute("CREATE TABLE scans (body BYTEA)")
        db.execute("BEGIN")
        db.execute(
            "INSERT INTO scans VALUES (%b), (%b), (%b), (%b)",
            [os.urandom(ROW_BYTES) for _ in range(4)],
        )
        leader = c.leader()
        followers = [name for name in c.logs if name != leader]
        c.pause(*followers[:2])
        time.sleep(0.8)
        c.resume(*followers[:2])
        db.execute("COMMIT")
        for name in c.projections:
            with c.connect(name) as other:
                other.execute("SET daybook.wait_limit = '30s'")
                assert other.execute("SELECT count(*) FROM scans").fetchone() == (4,)
        lent = {
            log: sum(c.links[log, it].carried_bytes for it in c.projections) for log in followers
        }
        print(lent)
        return [f"the followers lent unevenly: {lent}"] * (min(lent.values()) < ROW_BYTES / 4)


run(check)
