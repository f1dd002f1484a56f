"""A restored cluster's backups are open to the retired key, with no warning.

Promise: archive.md: the new key "alone opens any write from after it returns"; a machine that lacks it refuses.
Steps: backup, `rotate-key`, and then the site is lost. That backup is restored with the off-site copy, which has
the new key. The new cluster is written to and backed up, from its own folder, which has that key too.
Expected: a refusal that writes nothing, and the new key after `archive set`. Got: the retired keys read it.
Then the same with a backup from after the rotation, while the projection is down and the machine lacks archive.key.
"""

import shutil

import psycopg
from rig import Cluster, daybook, run


def attempt(is_down: bool) -> list[str]:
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
        if is_down:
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
        key = new / "keys/operator/archive.key"
        if is_down:
            key.rename(c.scratch / "aside")
            c.stop(names[1])
        command = ["backup", "--config", c.config, "--to", second]
        done = daybook(*command)
        if not done.returncode or "--allow-retired-key" not in done.stderr or second.exists():
            return [f"it was not refused before it wrote: {done.stderr}"]
        if is_down:
            (c.scratch / "aside").rename(key)
            c.start(names[1])
            c.settle()
        else:
            daybook("archive", "set", "--config", c.config, c.scratch / "next").check_returncode()
        daybook(*command).check_returncode()
        daybook("verify", "--data", second, "--keys", safe).check_returncode()
        opens = daybook("verify", "--data", second, "--keys", retired).returncode == 0
        return ["retired keys open the backup"] * opens


run(lambda: attempt(False) + attempt(True))
