"""`daybook bench` gives up its preload once a projection sends it away, as a slow one does, or dies.

Expected (docs/benchmark.md): it goes on through another, and every answer is right.
With CONTROL=1 no projection stops.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
LOAD = "--preload 100000 --rate 50 --seconds 2 --connections 4 --auditors 4 --tolerate-down 2"


def check() -> list[str]:
    with Cluster(projections=3) as c, ThreadPoolExecutor() as pool:
        files = ("--url-file", c.dir / "admin.url", "--state-dir", c.scratch / "state")
        bench = pool.submit(daybook, "bench", *files, *LOAD.split())
        wait_for("the first batches", lambda: c.status()["log1"]["commit_position"] > 30)
        if not CONTROL:
            c.kill("proj3")
            c.stop("proj2")
        done = bench.result()
        return [f"bench says {done.stderr[-200:]!r}"] if done.returncode else []


run(check)
