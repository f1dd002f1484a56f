"""Projections that are short of CPU leave their sources, and gather on one follower.

Takes minutes on any build. Steps: start 5 + 48 nodes, confine them all to three cores, and write up to 200 rows a second.
Ask every projection for its source, twenty times.
Expected: the busiest replica has at most 18 feeds, in all but two of those. CONTROL=1 confines nothing.
"""

import itertools
import os
import subprocess
import threading
import time
from collections import Counter
from contextlib import suppress

import psycopg
from rig import Cluster, run

MOST_FEEDS, CORES = 18, 3


def write(c: Cluster, stop: threading.Event) -> None:
    c.connect().execute("CREATE TABLE rx (dose INT)")
    for name in itertools.takewhile(lambda _: not stop.is_set(), itertools.cycle(c.projections)):
        # A projection that is short of CPU may send its clients elsewhere.
        with suppress(psycopg.OperationalError), c.connect(name) as db:
            while not stop.wait(0.005):
                db.execute("INSERT INTO rx VALUES (1)")


def check() -> list[str]:
    os.environ["DAYBOOK_THREADS"] = "1"
    with Cluster(5, 48) as c:
        stop, busiest = threading.Event(), []
        writer = threading.Thread(target=write, args=(c, stop))
        writer.start()
        time.sleep(3)
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-CORES:]))
        for process in c.processes.values() if os.environ.get("CONTROL") != "1" else ():
            subprocess.check_output(["taskset", "--all-tasks", "-cp", cores, str(process.pid)])
        for _ in range(20):
            time.sleep(2)
            feeds = Counter(it["source"] for it in c.status().values() if it.get("source"))
            busiest.append(max(feeds.values()))
        stop.set()
        writer.join()
        print("the busiest replica's feeds:", *busiest)
        usual = sorted(busiest)[-3]
        return [f"one replica had {usual} feeds or more"] * (usual > MOST_FEEDS)


run(check)
