"""In a cluster restored with --leave-log, a replica that has lost both copies of its floor never trims.

Promise: docs/formats.md, a replica mends the loss of both copies. P162, `status` names the old archive while it is needed.
Steps: restore with --leave-log. log1 loses `floor` and `floor-copy`, and fetches the old entries. Two new archives are
set, and trimming is turned on. CONTROL=1 removes only one copy.
Expected: every replica trims, and `status` stops naming the old archive.
Got: log1's floor stays at 0, with no problem reported. "The entries up to position 0 depend on the old cluster's archive".
"""

import os
import time

from rig import Cluster, daybook, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        archives, new = Archives(c), c.scratch / "new"
        with c.connect() as admin:
            admin.execute("CREATE TABLE scans (image TEXT)")
            for _ in range(4):
                admin.execute(
                    "INSERT INTO scans SELECT repeat('ab', 240000) FROM generate_series(1, 25)"
                )
        archives.run("snapshot").check_returncode()
        time.sleep(2)
        c.stop(*c.ports)
        logs, projections = (
            [f"127.0.0.1:{c.ports[n]}" for n in it] for it in (c.logs, c.projections)
        )
        shape = ["--dir", new, "--leave-log", "--log", *logs, "--projection", *projections]
        daybook(
            "restore", "--from", archives.one, "--keys", archives.safe, *shape
        ).check_returncode()
        c.dir, c.config, c.url = new, new / "cluster.toml", (new / "admin.url").read_text().strip()
        c.start(*c.ports)
        c.settle()
        wait_for("its note", (new / "log1" / "archives").exists)
        first = archives.floors()[0]
        assert first
        c.stop("log1")
        for name in ("floor",) if CONTROL else ("floor", "floor-copy"):
            (new / "log1" / name).unlink()
        c.start("log1")
        c.settle()
        archives.fill(8)
        archives.run("set", c.scratch / "third", c.scratch / "fourth").check_returncode()
        keys = archives.copy_keys(c.scratch / "new-safe")
        archives.run("trim", "--keep-mib", 0, "--keys", keys).check_returncode()
        wait_for("the others to trim", lambda: min(archives.floors()[1:]) > first)
        try:
            wait_for("log1 to trim", lambda: archives.floors()[0] > first, 20)
        except TimeoutError:
            return [f"log1 has not trimmed: {c.status()['log1']['trim']}"]
        return []


run(check)
