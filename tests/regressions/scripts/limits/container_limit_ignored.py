"""A projection keeps within its container's memory, whatever its settings allow.

Steps: in a mount namespace of its own, show the nodes a control group of 700 MiB. Send eight large groupings at once.
Expected: the answers, and a process that was never larger than that.

CONTROL=1 makes the groupings small.
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Cluster, run

LIMIT_MIB = 700
GROUPS = 1000 if os.environ.get("CONTROL") == "1" else 1_000_000
REPORT = f"SELECT count(*) FROM (SELECT n, min(repeat('x', 100) || n) FROM generate_series(1, {GROUPS}) n GROUP BY 1) g WHERE min > ''"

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
    with Cluster() as c, ThreadPoolExecutor(8) as pool:
        answers = pool.map(lambda _: c.connect().execute(REPORT.encode()).fetchone(), range(8))
        assert set(answers) == {(GROUPS,)}
        status = Path(f"/proc/{c.processes['proj1'].pid}/status").read_text()
        peak_mib = int(status.split("VmHWM:")[1].split()[0]) // 1024
        return [f"{peak_mib} MiB resident in {LIMIT_MIB}"] if peak_mib > LIMIT_MIB else []


run(check)
