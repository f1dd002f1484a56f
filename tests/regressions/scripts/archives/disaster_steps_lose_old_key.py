"""The steps after a disaster overwrite the only key of the old archive, while that holds the only copy of the log.

Promise (P147, docs/disaster.md): with the operator's keys alone, a new cluster can be made from the archive.

Steps: archive, and copy the keys to `safe` with the manual's `cp`. Lose the site. Restore with --leave-log. Step 5: set
two new archives, and "copy its keys off the site", with the same `cp`. Then use the old archive, which the new cluster
still depends on, with those keys.

Expected: some key that the operator has opens it, or a command has said to keep the old copy.
Got: the new `archive.key` lacks the old keys and has replaced their only file, so the old archive cannot be restored.

CONTROL=1 copies the new keys to another folder.
"""

import os
import shutil
import subprocess
from pathlib import Path

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
SMALL = ("--logs", 1, "--projections", 1)


def copy_keys(c: Cluster, safe: Path) -> None:
    safe.mkdir(exist_ok=True)
    command = ["cp", "-rp", "--parents", "cluster.toml", "keys/ca.crt", "keys/operator", safe]
    subprocess.run(command, cwd=c.dir, check=True)


def check() -> list[str]:
    with Cluster(projections=2) as old:
        archive, safe, said = old.scratch / "archive", old.scratch / "safe", []
        old.connect().execute("CREATE TABLE rx AS SELECT 1 AS id")
        daybook("archive", "set", "--config", old.config, archive).check_returncode()
        daybook("archive", "snapshot", "--config", old.config).check_returncode()
        copy_keys(old, safe)
        old.kill(*old.ports)
        shutil.rmtree(old.dir)

        def restore(c: Cluster) -> None:
            shutil.rmtree(c.dir)
            done = daybook(
                "restore", "--from", archive, "--keys", safe, "--dir", c.dir, "--leave-log",
                *SMALL, "--base-port", c.ports["proj1"],
            )  # fmt: skip
            done.check_returncode()
            said.append(done.stdout + done.stderr)
            c.url = (c.dir / "admin.url").read_text().strip()

        with Cluster(before_start=restore) as c:
            places = (c.scratch / "one", c.scratch / "two")
            daybook("archive", "set", "--config", c.config, *places).check_returncode()
            copy_keys(c, c.scratch / "other" if CONTROL else safe)
            assert str(archive) in daybook("status", "--config", c.config).stdout
            again = daybook(
                "restore", "--from", archive, "--keys", safe, "--dir", c.scratch / "again",
                "--accept-other-config", *SMALL,
            )  # fmt: skip
            return (
                [again.stderr.strip()] if again.returncode and "archive.key" not in said[0] else []
            )


run(check)
