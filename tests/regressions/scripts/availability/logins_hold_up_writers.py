"""A crowd connects at once. Expected: its handshakes take the time of no thread that serves statements or the links to the log.
It compares the threads' processor times, which a busy machine does not change. CONTROL=1 leaves the crowd out.
"""

import collections
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Cluster, run

CROWD = 0 if os.environ.get("CONTROL") == "1" else 600


def ticks_by_thread(pid: int) -> collections.Counter[str]:
    ticks: collections.Counter[str] = collections.Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        name, _, rest = (thread / "stat").read_text().partition("(")[2].rpartition(")")
        ticks[name] += sum(map(int, rest.split()[11:13]))
    return ticks


def table_size(pid: int) -> int:
    """The thread that accepts clients stands still while the kernel grows this."""
    return int(Path(f"/proc/{pid}/status").read_text().partition("FDSize:")[2].split()[0])


def check() -> list[str]:
    with Cluster() as c, ThreadPoolExecutor(32) as pool:
        pid = c.processes["proj1"].pid
        before, size = ticks_by_thread(pid), table_size(pid)
        crowd = list(pool.map(lambda _: c.connect(), range(CROWD)))
        spent = ticks_by_thread(pid) - before
        print(dict(spent))
        assert all(db.execute("SELECT 1").fetchone() == (1,) for db in crowd)
        if table_size(pid) > size:
            return [f"the table of descriptors grew from {size} while they connected"]
        shared = sum(spent[name] for name in ("network", "sql", "sql-read"))
        return [f"the writers' threads did the work: {spent}"] * (shared > spent.total() / 2 + 2)


run(check)
