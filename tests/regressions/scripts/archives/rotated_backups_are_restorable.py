"""After `rotate-key`, a backup has the new key whatever has happened to archiving, and can be restored (P230).

Steps: a machine with the new key and one with only the TLS key add in turn to one backup, which is then restored.
New backups are made after `archive stop`, and with no projection.
Expected: the off-site keys open each, and the keys from before the rotation none. CONTROL=1 does not try those.
"""

import os
import shutil
from pathlib import Path

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c:
        safe, former, other, shared = (c.scratch / it for it in ("safe", "former", "other", "all"))
        daybook("archive", "set", "--config", c.config, c.scratch / "archive").check_returncode()
        for folder in safe, former, other:
            shutil.copytree(c.dir / "keys", folder / "keys")
            shutil.copy(c.config, folder)
        for file in (other / "keys/operator").iterdir():
            if file.stem != "tls":
                file.unlink()
        daybook("archive", "rotate-key", "--config", c.config, "--keys", safe).check_returncode()

        def judge(backup: Path) -> list[str]:
            daybook("verify", "--data", backup, "--keys", safe).check_returncode()
            opens = daybook("verify", "--data", backup, "--keys", former).returncode == 0
            return [f"a retired key opens `{backup.name}`"] * (
                opens and os.environ.get("CONTROL") != "1"
            )

        for n, folder in enumerate([c.dir, other, c.dir, other]):
            c.connect().execute(f"CREATE TABLE t{n} (id INT)")
            head = (shared / "head").read_bytes() if n == 2 else None
            flags = ["--allow-retired-key"] * (folder == other)
            done = daybook("backup", "--config", folder / "cluster.toml", "--to", shared, *flags)
            done.check_returncode()
            if head:
                # As if that run had been killed before its last step.
                (shared / "head").write_bytes(head)
        wrong = judge(shared)
        command = ["restore", "--from", shared, "--keys", safe, "--dir", c.scratch / "new"]
        layout = ["--logs", 1, "--projections", 1, "--base-port", c.base_port + 10]
        daybook(*command, *layout).check_returncode()

        daybook("archive", "stop", "--config", c.config).check_returncode()
        daybook("backup", "--config", c.config, "--to", c.scratch / "stopped").check_returncode()
        c.stop(*c.projections)
        daybook("backup", "--config", c.config, "--to", c.scratch / "logs-only")
        return wrong + judge(c.scratch / "stopped") + judge(c.scratch / "logs-only")


run(check)
