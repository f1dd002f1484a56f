"""A projection that catches up on entries that compress well takes memory in proportion to its backlog.

The twin of limits/catch_up_memory_unbounded, whose fix covers only log replicas.
Steps: stop proj2. Write 30 MB of noise and 6 GB of blank scans. Stop proj1, so that there is no donor. Start proj2.
Expected: about the memory of proj1, which applied the same entries. CONTROL=1 leaves proj2 running.
"""

import os
import threading
import time
from pathlib import Path

from rig import Cluster, run, wait_for


def peak_mib(c: Cluster, name: str) -> int:
    status = Path(f"/proc/{c.processes[name].pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def check() -> list[str]:
    control = os.environ.get("CONTROL") == "1"
    with Cluster(1, 2) as c:
        db = c.connect()
        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan text)")
        if not control:
            c.stop("proj2")
        for key in range(30):
            db.execute("INSERT INTO t VALUES (%s, %s)", (-1 - key, os.urandom(1 << 20).hex()))

        def write(first: int) -> None:
            db = c.connect(options="-c daybook.wait_limit=60s")
            for key in range(first, 3000, 3):
                db.execute("INSERT INTO t VALUES (%s, repeat(' ', 2000000))", (key,))

        writers = [threading.Thread(target=write, args=(first,)) for first in range(3)]
        [writer.start() for writer in writers]
        [writer.join() for writer in writers]
        usual = peak_mib(c, "proj1")
        c.stop("proj1")
        if not control:
            c.start("proj2")
        wait_for("proj2", lambda: c.status()["proj2"]["state"] == "serving" or time.sleep(0.3), 90)
        peak = peak_mib(c, "proj2")
        print(f"proj1 peaked at {usual} MiB, and proj2 at {peak} MiB")
        return [f"proj2 took {peak} MiB to catch up"] if peak > max(1800, 2 * usual) else []


run(check)
