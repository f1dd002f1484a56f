"""A cache whose own runs have filled its disk cannot adopt the snapshot that replaces them, and stops serving.

Needs root or user namespaces, for a small tmpfs.
Promise: docs/caches.md: it adopts each new snapshot, which replaces its own runs, and `cache.problem` says why it cannot
move to the next. P180: it moves to a lender by itself.
Steps: a cache's own runs fill its disk. It still applies entries in memory. A snapshot of all of them is taken. 400 MiB
more are written, so that it falls behind. CONTROL=1 takes no snapshot.
Expected: it drops its runs for the snapshot, or borrows a peer's files, as it does in the control.
Got: it keeps the runs, and stays out until yet another snapshot, even after a restart.
"""

import itertools
import os
import subprocess
import sys
import time

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
EIGHT_MIB = (
    "INSERT INTO notes SELECT %s, n, repeat('abcdefgh', 65536) FROM generate_series(1, 16) n"
)

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def steps(c: Cluster) -> list[str]:
    def operate(*words: object) -> None:
        daybook(*words, "--config", c.config).check_returncode()

    folder, db, keys = c.dir / "proj4", c.connect(), itertools.count()
    db.execute("CREATE TABLE scans (id INT PRIMARY KEY, image BYTEA)")
    db.execute("CREATE TABLE notes (id INT, n INT, text TEXT, PRIMARY KEY (id, n))")
    operate("archive", "set", c.scratch / "archive")
    operate("archive", "snapshot")
    c.ports["proj4"] = c.ports["proj1"] + 3
    operate("member", "add", f"127.0.0.1:{c.ports['proj4']}", "--cache-mib", 1)
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m,mode=700", "small", folder], check=True)
    c.start("proj4")
    c.settle()
    operate("archive", "snapshot")
    for _ in range(120):
        db.execute("INSERT INTO scans VALUES (%s, %b)", [next(keys), os.urandom(1 << 18)])
        time.sleep(0.1)
    wait_for("a full disk", lambda: c.status()["proj4"]["problem"])
    if not CONTROL:
        operate("archive", "snapshot")
    time.sleep(3)
    for _ in range(50):
        db.execute(EIGHT_MIB, [next(keys)])
    last = c.status()["proj1"]["applied_position"]
    try:
        wait_for("the cache", lambda: (c.status()["proj4"]["applied_position"] or 0) >= last, 30)
        return []
    except TimeoutError:
        node = c.status()["proj4"]
    wrong = [
        f"after 30 s it is {node['state']} at {node['applied_position']} of {last}, on snapshot "
        f"{node['cache']['snapshot_position']}. Its cache's problem: {node['cache']['problem']}"
    ]
    c.kill("proj4")
    c.start("proj4")
    time.sleep(12)
    if (node := c.status()["proj4"])["state"] != "serving":
        wrong.append(f"12 s after a restart it is {node['state']}")
    return wrong


def check() -> list[str]:
    with Cluster(projections=3) as c:
        try:
            return steps(c)
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", c.dir / "proj4"], check=False)


run(check)
