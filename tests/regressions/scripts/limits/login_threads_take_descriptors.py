"""A projection starts with 64 threads. Expected: each takes no more than the eight descriptors that a node keeps back for it,
or a crowd of clients could take those that the store needs. CONTROL=1 leaves it at four threads.
"""

import os

from rig import Cluster, run

THREADS = 4 if os.environ.get("CONTROL") == "1" else 64
SLACK = 16


def check() -> list[str]:
    with Cluster() as c:
        few = len(os.listdir(f"/proc/{c.processes['proj1'].pid}/fd"))
        c.stop("proj1")
        c.start("proj1", DAYBOOK_THREADS=str(THREADS))
        c.settle()
        many = len(os.listdir(f"/proc/{c.processes['proj1'].pid}/fd"))
        is_over = many - few > 8 * (THREADS - 4) + SLACK
        return [f"{THREADS} threads have {many} descriptors, and four had {few}"] * is_over


run(check)
