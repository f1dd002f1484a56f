"""A follower whose disk has hung goes on talking, since no thread that has its sockets waits for a disk.

Steps: three log replicas. One follower's appends stop returning (needs a C compiler). Keep writing for 6 s, which is
four times what a silent connection is given. Then let them return, and stop the other follower.
Expected: the hung follower keeps its connections and hears of each commit, and nobody stands for election. Once its
disk is back, it and the leader commit by themselves.
"""

import time
from urllib.request import urlopen

from rig import Cluster, run, wait_for
from sick import Sick

STEADY = ("peer_connections_total", "log_elections_total", "log_term")


def metrics(c: Cluster, name: str) -> dict[str, float]:
    page = urlopen(f"http://127.0.0.1:{c.ports[name]}/metrics", timeout=30).read().decode()
    pairs = (line.split() for line in page.splitlines() if not line.startswith("#"))
    return {metric.removeprefix("daybook_"): float(value) for metric, value in pairs}


def check() -> list[str]:
    with Sick(logs=3, projections=2) as c:
        db, leader = c.connect(), c.leader()
        db.execute("CREATE TABLE t (id int PRIMARY KEY)")
        hung, other = (name for name in c.logs if name != leader)
        flag = c.faults(hung) / "hung0"
        wait_for("its links", lambda: metrics(c, hung)["peers_unreachable"] == 0)

        flag.touch()
        db.execute("INSERT INTO t VALUES (0)")
        before = metrics(c, hung)
        for key in range(1, 61):
            db.execute("INSERT INTO t VALUES (%s)", (key,))
            time.sleep(0.1)
        commit = metrics(c, leader)["log_commit_position"]
        wait_for("news of commits", lambda: metrics(c, hung)["log_commit_position"] >= commit)
        after = metrics(c, hung)
        wrong = [f"{it} rose to {after[it]}" for it in STEADY if after[it] != before[it]]
        if not after["log_disk_hung"] or after["log_durable_position"] > commit - 60:
            wrong.append("its disk did not hang")

        flag.unlink()
        c.settle()
        c.stop(other)
        db.execute("INSERT INTO t VALUES (-1)")
        return wrong


run(check)
