"""One bad byte in the leader's oldest segment keeps an empty replica out while no archive answers, beside a whole peer.

Promise: P153: an empty replica counts even while no archive answers. P49, P69.
Steps: three replicas trim. Their segments end at different positions, so the leader's floor is below a peer's. A byte of
the leader's, between the two floors, goes bad. The archives go away, the replicas restart, and the third has lost its
disk. CONTROL=1 leaves the byte alone.
Expected: the third rejoins, as it does at once if the peer is made the leader.
Got: it takes the leader's floor, and waits for the damaged entries.
"""

import itertools
import os
import shutil

from rig import Cluster, daybook, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(logs=3) as c:
        archives, db, keys = Archives(c), c.connect(), itertools.count()
        archives.trim()
        db.execute("CREATE TABLE scans (id INT PRIMARY KEY, image BYTEA)")
        for _ in range(520):
            db.execute("INSERT INTO scans VALUES (%s, %b)", [next(keys), os.urandom(1 << 18)])
        wait_for("floors", lambda: min(archives.floors()) > 200)
        floors = archives.floors()
        assert min(floors) < max(floors), floors
        leader, empty, peer = sorted(c.logs, key=lambda name: floors[c.logs.index(name)])
        # So that the old entries leave their memory.
        c.stop(*c.logs)
        for folder in archives.one, archives.two:
            folder.rename(folder.with_suffix(".away"))
        c.start(*c.logs)
        c.settle()
        daybook("lead", leader, "--config", c.config).check_returncode()
        if not CONTROL:
            with min((c.dir / leader).glob("*.open")).open("r+b") as file:
                byte = os.pread(file.fileno(), 1, 130)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 1]), 130)
        c.kill(empty)
        shutil.rmtree(c.dir / empty)
        c.start(empty)
        try:
            wait_for(empty, lambda: c.status()[empty]["state"] == "serving", 25)
            return []
        except TimeoutError:
            print(daybook("status", "--config", c.config).stdout)
        daybook("lead", peer, "--config", c.config).check_returncode()
        wait_for(empty, lambda: c.status()[empty]["state"] == "serving", 10)
        return [
            f"with floors {floors}, {empty} stayed out for 25 s, until {peer} was made the leader"
        ]


run(check)
