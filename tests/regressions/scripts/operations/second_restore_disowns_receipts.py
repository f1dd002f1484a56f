"""A second restore exits with 0, and its cluster calls every receipt since the first restore false.

Steps: keep the files that backup.md lists. Restore, and take a receipt from the restored cluster. Back that cluster up, lose
it, and restore again with the same kept files ("The keys never change"; no member was changed).
Expected: the receipt verifies by the new cluster's keys (backup.md, evidence.md: "old receipts verify"), or `restore` refuses.
Got: "FAILED ... none of the given public keys has signed it".

CONTROL=1 gives the second restore the restored cluster's own cluster.toml.
"""

import os
import shutil
import subprocess
from pathlib import Path

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def lose_and_restore(c: Cluster, backup: Path, kept: Path) -> subprocess.CompletedProcess[str]:
    daybook("backup", "--config", c.config, "--to", backup).check_returncode()
    c.kill(*c.ports)
    shutil.rmtree(c.dir)
    logs, projections = (
        [f"127.0.0.1:{c.ports[name]}" for name in names] for names in (c.logs, c.projections)
    )
    return daybook(
        "restore",
        "--from",
        backup,
        "--keys",
        kept,
        "--dir",
        c.dir,
        "--log",
        *logs,
        "--projection",
        *projections,
    )


def check() -> list[str]:
    with Cluster(projections=2) as c:
        kept, receipt = c.scratch / "kept", c.scratch / "rx.json"
        shutil.copytree(c.dir / "keys/operator", kept / "keys/operator")
        shutil.copy(c.config, kept)
        daybook(
            "sql", "--config", c.config, "CREATE TABLE rx (id INT); INSERT INTO rx VALUES (1)"
        ).check_returncode()
        lose_and_restore(c, c.scratch / "first", kept).check_returncode()
        c.start(*c.ports)
        c.settle()
        daybook(
            "receipt", "--config", c.config, "--out", receipt, "SELECT * FROM rx"
        ).check_returncode()
        daybook("receipt", "verify", receipt, "--keys", c.config).check_returncode()
        if CONTROL:
            shutil.copy(c.config, kept)
        restored = lose_and_restore(c, c.scratch / "second", kept)
        if restored.returncode == 1 and "cluster.toml" in restored.stderr and not CONTROL:
            return []
        restored.check_returncode()
        verified = daybook(
            "receipt", "verify", receipt, "--keys", c.config, "--log", c.scratch / "second"
        )
    return (
        [f"restore exited with 0, and then: {verified.stderr.strip()}"]
        if verified.returncode
        else []
    )


run(check)
