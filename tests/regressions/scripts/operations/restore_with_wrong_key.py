"""`restore` exits with 0 with another cluster's `cluster.key`, and nobody can log in to what it made.

Steps: back a cluster up. Restore it with the right keys, but for `cluster.key`, which is another cluster's, as after
a slip with a store of secrets. Start the restored nodes, and log in with the new admin.url.
Expected: `restore` refuses the key, as it does a wrong `checkpoint.key`.
Got: exit 0, and `status --wait` exits with 0 too. The right password is refused as a wrong one.
CONTROL=1 uses the right key.
"""

import os
import shutil

import psycopg
from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c:
        c.connect().execute("CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (1)")
        backup, keys, other = (c.scratch / name for name in ("backup", "keys", "other"))
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        c.stop(*c.ports)
        c.dir.rename(keys)
        layout = [
            "--log",
            f"127.0.0.1:{c.ports['log1']}",
            "--projection",
            f"127.0.0.1:{c.ports['proj1']}",
        ]
        daybook("init", "--dir", other, *layout).check_returncode()
        if os.environ.get("CONTROL") != "1":
            shutil.copy(other / "keys/operator/cluster.key", keys / "keys/operator")
        restore = daybook("restore", "--from", backup, "--keys", keys, "--dir", c.dir, *layout)
        if restore.returncode != 0:
            assert "cluster.key" in restore.stderr, restore.stderr
            return []
        c.url = (c.dir / "admin.url").read_text().strip()
        c.start(*c.ports)
        c.settle()
        try:
            assert c.connect().execute("SELECT id FROM rx").fetchall() == [(1,)]
        except psycopg.OperationalError as error:
            return [
                f"restore and status exited with 0, and admin gets: {str(error).split('FATAL:')[-1].strip()}"
            ]
        return []


run(check)
