"""A leader whose damage covers a peer's floor still keeps an empty replica out while no archive answers.

Promise: P153; trimming.md: "If its fetch stalls for five seconds, as on damage in the leader's files, it takes a peer's higher floor".
Steps: as damaged_leader_keeps_empty_replica_out.py, but the leader's oldest segment is zeroed up to just past the peer's floor.
CONTROL=1 zeroes only 4 KiB of it, below the peer's floor.
Expected: the third rejoins, as it does at once if the peer is made the leader.
Got: the leader cannot read its hash at the peer's floor, so that floor is never taken.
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
        floors = [0]
        # Each replica ends its segments at sizes of its own, which can happen to agree.
        while max(floors) - min(floors) < 2:
            least = max(floors) + 200
            for _ in range(520):
                db.execute("INSERT INTO scans VALUES (%s, %b)", [next(keys), os.urandom(1 << 18)])
            wait_for("floors", lambda least=least: min(archives.floors()) > least)
            floors = archives.floors()
        leader, empty, peer = sorted(c.logs, key=lambda name: floors[c.logs.index(name)])
        gap = max(floors) - min(floors)
        # So that the old entries leave their memory.
        c.stop(*c.logs)
        for folder in archives.one, archives.two:
            folder.rename(folder.with_suffix(".away"))
        c.start(*c.logs)
        c.settle()
        daybook("lead", leader, "--config", c.config).check_returncode()
        with min((c.dir / leader).glob("*.open")).open("r+b") as file:
            os.pwrite(file.fileno(), bytes(4096 if CONTROL else (gap + 2) << 18), 4096)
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
