"""A log replica that catches up on entries that compress well takes about as much memory as it has missed.

Steps: three log replicas. Stop a follower. Write 30 MB of noise, and then 2.4 GB of rows that compress very well,
such as blank scans. Start the follower. Its syncs take 20 ms longer, as a spinning disk's do (needs a C compiler).
Expected: its memory stays bounded, as that of the other two does, at about 250 MiB. crates/fetch/README.md: "A
receiver whose disk or store is behind allows no more bytes". The target in docs/performance.md is 1 GiB.
Got: it passes 1 GiB, and grows with the backlog, so a longer one ends in the system's out-of-memory killer. The
fetch's budget counts compressed bytes, and each parcel that arrives is unpacked at once, room or not.
"""

import os
import subprocess
import threading
import time
from pathlib import Path

from rig import Cluster, run, wait_for

ROWS, ROW_BYTES, WRITERS = 1200, 2_000_000, 3
SHIM = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) { usleep(20000); return syscall(SYS_fdatasync, file); }
"""


def peak_mib(c: Cluster, name: str) -> int:
    lines = Path(f"/proc/{c.processes[name].pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) >> 10


def check() -> list[str]:
    with Cluster(logs=3) as c:
        (c.scratch / "shim.c").write_text(SHIM)
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", c.scratch / "shim.so", c.scratch / "shim.c"],
            check=True,
        )
        db, leader = c.connect(), c.leader()
        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan text)")
        late = next(name for name in c.logs if name != leader)
        c.stop(late)
        for key in range(30):
            db.execute("INSERT INTO t VALUES (%s, %s)", (-1 - key, os.urandom(1 << 20).hex()))

        def write(first: int) -> None:
            db = c.connect(options="-c daybook.wait_limit=60s")
            for key in range(first, ROWS, WRITERS):
                db.execute("INSERT INTO t VALUES (%s, repeat(' ', %s))", (key, ROW_BYTES))

        writers = [threading.Thread(target=write, args=(first,)) for first in range(WRITERS)]
        [writer.start() for writer in writers]
        [writer.join() for writer in writers]
        time.sleep(1)

        goal = c.status()[leader]["commit_position"]
        c.start(late, LD_PRELOAD=str(c.scratch / "shim.so"))

        def has_ended() -> bool:
            return peak_mib(c, late) > 1536 or (c.status()[late].get("last_position") or 0) >= goal

        wait_for("it to catch up", has_ended)
        peaks = {name: peak_mib(c, name) for name in c.logs}
        print(f"peak memory in MiB: {peaks}")
        return [f"{late} took {peaks[late]} MiB to catch up"] if peaks[late] > 1024 else []


run(check)
