"""A log replica whose newest sealed segments are missing holds all their entries in memory before it takes part.

The log has 1.5 GB of entries, which compress well. CONTROL=1 empties its whole folder instead.
"""

import os
import shutil
import time
from pathlib import Path

from rig import Cluster, run, wait_for


def check() -> list[str]:
    with Cluster(logs=3) as c:
        admin = c.connect()
        admin.execute("SET daybook.wait_limit = '60s'")
        admin.execute("CREATE TABLE t (id INT PRIMARY KEY, b TEXT)")
        admin.execute("INSERT INTO t SELECT g, '' FROM generate_series(1, 1000) g")
        for _ in range(375):
            admin.execute("UPDATE t SET b = %s", [os.urandom(2000).hex()])
        name = next(it for it in c.logs if it != c.leader())
        wanted = c.status()[c.leader()]["commit_position"]
        time.sleep(2)
        c.stop(name)
        if os.environ.get("CONTROL"):
            shutil.rmtree(c.dir / name)
        else:
            for file in (c.dir / name).glob("*.sealed"):
                file.unlink()
        c.start(name)

        def has_rejoined() -> bool:
            node = c.status()[name]
            return node["state"] == "serving" and node["commit_position"] >= wanted

        wait_for("the replica", has_rejoined, 180)
        status = Path(f"/proc/{c.processes[name].pid}/status").read_text()
        peak = int(status.split("VmHWM:")[1].split()[0]) >> 10
        print(f"{name} peaked at {peak} MiB")
        return [f"{name} took {peak} MiB to get back 1,430 MiB of entries"] if peak > 1200 else []


run(check)
