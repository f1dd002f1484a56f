"""A restore that is run again erases another cluster's log, through a link.

Promise: a restore overwrites nothing but the remains of an earlier one that was interrupted. P1.
Steps: `first/log1` is a link to the log's disk. A restore into `first` is killed. The operator empties that disk, and restores into
`second`, whose `log1` is a link to the same disk. That cluster takes a write, and is stopped. The first command is then run again.
Expected: it leaves that cluster's folder alone, as the build before did.
Got: it deletes every file there, and puts its own log in their place.
CONTROL=1 has no interrupted restore: the same command is then refused.
"""

import os
import subprocess

from rig import DAYBOOK, Cluster, daybook, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        archives = Archives(c)
        backup, disk, first, second = (
            c.scratch / it for it in ("backup", "disk", "first", "second")
        )
        daybook("backup", "--to", backup, "--config", c.config).check_returncode()
        c.stop(*c.ports)
        disk.mkdir(0o700)
        for home in first, second:
            home.mkdir()
            (home / "log1").symlink_to(disk)
        shape = ["--logs", "1", "--projections", "1", "--base-port", str(c.base_port)]
        restore = ["restore", "--from", backup, "--keys", archives.safe, *shape, "--dir"]
        if not CONTROL:
            with subprocess.Popen([DAYBOOK, *restore, first]) as stopped:
                wait_for("its first file", lambda: any(disk.iterdir()))
                stopped.kill()
            assert not (first / "cluster.toml").exists()
        for file in disk.iterdir():
            file.unlink()
        daybook(*restore, second).check_returncode()
        c.dir, c.config = second, second / "cluster.toml"
        c.url = (second / "admin.url").read_text().strip()
        c.start(*c.ports)
        c.settle()
        c.connect().execute("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
        c.stop(*c.ports)
        again = daybook(*restore, first)
        print(again.returncode, again.stdout, again.stderr)
        c.start(*c.ports)
        if daybook("status", "--config", c.config, "--wait", 10).returncode:
            last = c.output("log1").read_text().splitlines()[-1]
            return [
                f"the restore exits with {again.returncode}, and the other cluster's log is gone: {last}"
            ]
        assert c.connect().execute("SELECT id FROM t").fetchall() == [(1,)]
        return []


run(check)
