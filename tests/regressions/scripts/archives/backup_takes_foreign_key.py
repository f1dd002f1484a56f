"""`backup` encrypts with another cluster's `archive.key` and exits with 0. The cluster's own keys cannot restore it.

Promise: backup.md: a run that exits with 0, with the operator's keys, restores every earlier write.
Steps: a backup machine has served a trial cluster, and got its rotated `archive.key`, as `rotate-key` asks. It is
pointed at the real cluster by copying the four files that backup.md names. It backs that up.
Expected: a backup that the real cluster's keys restore. Got: exit 0, no warning, and `restore` fails.
CONTROL=1 leaves out the trial cluster's rotation.
"""

import os
import shutil

from rig import Cluster, daybook, run

NEEDED = ["cluster.toml", "keys/ca.crt", "keys/operator/tls.key", "keys/operator/tls.crt"]


def check() -> list[str]:
    with Cluster() as trial, Cluster() as c:
        backup, safe, machine = (c.scratch / it for it in ("backup", "safe", "machine"))
        daybook(
            "archive", "set", "--config", trial.config, c.scratch / "archive"
        ).check_returncode()
        shutil.copytree(trial.dir / "keys", safe / "keys")
        shutil.copy(trial.config, safe)
        if os.environ.get("CONTROL") != "1":
            daybook(
                "archive", "rotate-key", "--config", trial.config, "--keys", safe
            ).check_returncode()
        (machine / "keys/operator").mkdir(0o700, parents=True)
        shutil.copy(trial.dir / "keys/operator/archive.key", machine / "keys/operator")
        for name in NEEDED:
            shutil.copy(c.dir / name, machine / name)
        c.connect().execute("CREATE TABLE t (n INT)")
        done = daybook("backup", "--config", machine / "cluster.toml", "--to", backup)
        print(done.stdout, done.stderr)
        done.check_returncode()
        command = ["restore", "--from", backup, "--keys", c.dir, "--dir", c.scratch / "new"]
        made = daybook(*command, "--logs", 1, "--projections", 1, "--base-port", c.base_port + 10)
        return [f"backup gave 0, and restore: {made.stderr.strip()}"] * bool(made.returncode)


run(check)
