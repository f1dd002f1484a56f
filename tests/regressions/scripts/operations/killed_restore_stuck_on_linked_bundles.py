"""A restore that is interrupted while it writes a bundle cannot be run again, if `bundles` is a link.

Promise: P124, the fix of R91: an interrupted restore can be run again.
Steps: `new/bundles` is a link to an empty folder. A restore for separate machines gets Ctrl-C (SIGINT)
while it packs the first bundle. The same command is run again.
Expected: a cluster. Got: "bundles already exists", at every try.
CONTROL=1 makes `bundles` no link.
"""

import os
import signal
import subprocess

from rig import DAYBOOK, Cluster, daybook, run, wait_for


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        backup, disk, new = (c.scratch / it for it in ("backup", "disk", "new"))
        db.execute("CREATE TABLE t (b BYTEA)")
        for _ in range(40):
            db.execute("INSERT INTO t VALUES (%b)", (os.urandom(1 << 18),))
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        disk.mkdir(mode=0o700)
        new.mkdir()
        if os.environ.get("CONTROL") != "1":
            (new / "bundles").symlink_to(disk)
        command = ["restore", "--from", backup, "--keys", c.dir, "--dir", new]
        command += [
            "--log",
            f"127.0.0.1:{c.base_port + 10}",
            "--projection",
            f"127.0.0.1:{c.base_port + 11}",
        ]
        first = subprocess.Popen(
            ["env", "--default-signal=INT", DAYBOOK, *map(str, command)], stdout=subprocess.DEVNULL
        )
        wait_for("a bundle", lambda: list(new.glob("bundles/*")))
        first.send_signal(signal.SIGINT)
        assert first.wait() and not (new / "cluster.toml").exists()
        if daybook(*command).returncode:
            return [f"run again: {daybook(*command).stderr.strip()}"]
        return []


run(check)
