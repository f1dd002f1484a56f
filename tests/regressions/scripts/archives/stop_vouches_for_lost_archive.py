"""`archive stop` says that an archive reaches the last write, with no warning, while the cluster knows that it is gone or damaged.

Promise (P229, docs/archive.md): `archive stop` warns of an archive that does not hold every earlier write.

Steps: archive 20 rows, and let the cluster go idle, as before a planned move. Then either put an empty folder in the
archive's place, as a lost mount does, or put another cluster's part in place of its first. Wait until `archive status`
has advice about it. Run `archive stop`.

Expected: a warning or a failure.
Got: "The archive ... reaches position N. Archiving has stopped.", and exit 0. The advice is gone too. No restore works.

CONTROL=1 leaves the archive alone.
"""

import json
import os
import shutil
import time

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
FIRST = "part-00000000000000000001"


def check_one(fault: str) -> list[str]:
    with Cluster() as c:
        archive = c.scratch / "archive"

        def status() -> dict:
            return json.loads(daybook("archive", "status", "--json", "--config", c.config).stdout)

        with c.connect() as admin:
            admin.execute("CREATE TABLE rx (id INT)")
            for n in range(20):
                admin.execute("INSERT INTO rx VALUES (%s)", (n,))
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        time.sleep(2)
        wait_for(
            "the archive", lambda: (s := status())["archived_position"] == s["commit_position"]
        )
        if not CONTROL:
            if fault == "emptied":
                archive.rename(c.scratch / "away")
                archive.mkdir()
            else:
                with Cluster() as other:
                    backup = other.scratch / "backup"
                    daybook("backup", "--config", other.config, "--to", backup).check_returncode()
                    shutil.copy(backup / FIRST, archive / FIRST)
            wait_for("advice", lambda: status()["advice"])
        stopped = daybook("archive", "stop", "--config", c.config)
        restored = daybook(
            "restore", "--from", archive, "--keys", c.dir, "--dir", c.scratch / "new",
            "--logs", 1, "--projections", 1,
        )  # fmt: skip
        if restored.returncode == 0 or stopped.returncode != 0 or "warning" in stopped.stderr:
            return []
        return [
            f"{fault}: `archive stop` said only {stopped.stdout + stopped.stderr!r}, "
            f"and a restore says {restored.stderr.strip()!r}"
        ]


run(lambda: check_one("emptied") + check_one("foreign part"))
