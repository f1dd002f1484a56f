"""A restored cluster's backups are open to the retired key, with no warning.

Promise: archive.md: the new key "alone opens any write from after it returns"; a machine that lacks it "warns".
Steps: backup, `rotate-key`, and then the site is lost. That backup is restored with the off-site copy, which has
the new key. The new cluster is written to and backed up, from its own folder, which has that key too.
Expected: the new key, as `archive set` there takes, or the warning. Got: neither; the retired keys read it.
CASE=down: the backup is from after the rotation. The new cluster's projection is down, and the machine lacks archive.key.
CONTROL=1 restores a backup from after the rotation, and keeps the projection up.
"""

import os
import shutil

import psycopg
from rig import Cluster, daybook, run

CONTROL, DOWN = os.environ.get("CONTROL") == "1", os.environ.get("CASE") == "down"


def check() -> list[str]:
    with Cluster() as c:
        first, second, safe, retired, new = (
            c.scratch / it for it in ("first", "second", "safe", "retired", "new")
        )
        daybook("archive", "set", "--config", c.config, c.scratch / "archive").check_returncode()
        for folder in safe, retired:
            shutil.copytree(c.dir / "keys", folder / "keys")
            shutil.copy(c.config, folder)
        daybook("backup", "--config", c.config, "--to", first).check_returncode()
        daybook("archive", "rotate-key", "--config", c.config, "--keys", safe).check_returncode()
        if CONTROL or DOWN:
            daybook("backup", "--config", c.config, "--to", first).check_returncode()
        c.kill(*c.ports)
        daybook(
            *("restore", "--from", first, "--keys", safe, "--dir", new),
            *("--logs", 1, "--projections", 1, "--base-port", c.base_port + 10),
        ).check_returncode()
        c.config = new / "cluster.toml"
        names = sorted(it.name for it in new.iterdir() if it.name.startswith(("log", "proj")))
        c.start(*names)
        c.settle()
        with psycopg.connect((new / "admin.url").read_text().strip(), autocommit=True) as db:
            db.execute("CREATE TABLE t (n INT)")
        if DOWN:
            (new / "keys/operator/archive.key").unlink()
            if not CONTROL:
                c.stop(names[1])
        done = daybook("backup", "--config", c.config, "--to", second)
        print(done.returncode, done.stderr)
        opens = daybook("verify", "--data", second, "--keys", retired).returncode == 0
        return ["retired keys open the backup, and nothing warned"] * (
            opens and "retired" not in done.stderr
        )


run(check)
