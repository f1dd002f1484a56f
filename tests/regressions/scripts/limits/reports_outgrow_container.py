"""200 small reports at once take a projection far past its container's memory.

P61: no statement can exhaust a projection. docs/reports.md: "200 sent at once are all answered, a few at a time".
docs/operations.md: in 1 GiB, a projection gives its store 190 MiB and its statements 321.

In a mount namespace of its own, show the nodes a control group of 1 GiB. Nothing enforces it, so the peak can be read.
200 clients each count the distinct values of a table of 100,000 rows, or 4 MB.
Expected: a process that was never larger than its container.
Got: 3 GiB on 32 cores, 2.2 on eight and 1.5 on four. A real limit would kill it.

CONTROL=1 counts only 1,000 of the rows.
"""

import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from rig import Cluster, run

LIMIT_MIB = 1024
REPORTS = 200
ROWS = 1000 if os.environ.get("CONTROL") == "1" else 100_000

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def show_limit() -> None:
    """Plain files stand for those of either version of control groups."""
    subprocess.run(["mount", "-t", "tmpfs", "none", "/sys/fs/cgroup"], check=True)
    limit = LIMIT_MIB << 20
    files = {"max": limit, "limit_in_bytes": limit, "current": 0, "usage_in_bytes": 0}
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controller, group = line.split(":", 2)
        for level in [Path(group), *Path(group).parents]:
            folder = Path(f"/sys/fs/cgroup/{controller}{level}")
            folder.mkdir(parents=True, exist_ok=True)
            (folder / "memory.stat").write_text("anon 0\ntotal_rss 0\n")
            for name, value in files.items():
                (folder / f"memory.{name}").write_text(f"{value}\n")


def check() -> list[str]:
    show_limit()
    with Cluster() as c, ThreadPoolExecutor(REPORTS) as pool:
        clients = [c.connect() for _ in range(REPORTS)]
        clients[0].execute("""CREATE TABLE fills (id INT PRIMARY KEY, patient TEXT);
            INSERT INTO fills SELECT n, md5(n::text) FROM generate_series(1, 100000) n""")
        together = threading.Barrier(REPORTS)

        def report(db: psycopg.Connection) -> int:
            together.wait()
            return db.execute(
                f"SELECT count(DISTINCT patient) FROM fills WHERE id <= {ROWS}"
            ).fetchone()[0]

        assert set(pool.map(report, clients)) == {ROWS}
        status = Path(f"/proc/{c.processes['proj1'].pid}/status").read_text()
        peak_mib = int(status.split("VmHWM:")[1].split()[0]) // 1024
        print(f"{peak_mib} MiB at most, on {len(os.sched_getaffinity(0))} cores")
        return [f"{peak_mib} MiB resident in {LIMIT_MIB}"] if peak_mib > LIMIT_MIB else []


run(check)
