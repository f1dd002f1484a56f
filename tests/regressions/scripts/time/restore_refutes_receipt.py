"""A restored log refutes a true receipt for `AS OF TIME`, and dates the restore before it was made.

Steps, with no fault and right clocks: write a row at position P. Note the time t, and later delete the row by mistake.
An auditor takes a receipt for `AS OF TIME t`, which is at P. Restore with `--position P`, to undo the mistake. Verify
the receipt against the restored log, and ask the new cluster the same question. CONTROL=1 restores the whole backup.
Expected: it verifies, and the answer is at P, as in 0.3.0. `restore --help`: "Old checkpoints and receipts still verify".
Got: "the log does not bear out its `position`", and P + 1. The new genesis has the time of entry P.
"""

import json
import os
import subprocess
import time
from datetime import UTC, datetime

import psycopg
import rig
from rig import Cluster, daybook, free_base_port, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect() as db:
        receipt, backup, new = c.scratch / "receipt.json", c.scratch / "backup", c.scratch / "new"
        db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
        db.execute("INSERT INTO rx VALUES (1)")
        time.sleep(1)
        query = f"SELECT id FROM rx AS OF TIME '{datetime.now(UTC)}'"
        time.sleep(0.1)
        db.execute("DELETE FROM rx")
        daybook("receipt", "--config", c.config, "--out", receipt, query).check_returncode()
        document = json.loads(receipt.read_text())
        position = str(document.get("receipt", document)["position"])
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        c.stop(*c.ports)
        verify = ["receipt", "verify", receipt, "--keys", c.config, "--log"]
        daybook(*verify, c.dir / "log1").check_returncode()

        layout = ["--logs", 1, "--projections", 1, "--base-port", free_base_port()]
        until = [] if CONTROL else ["--position", position]
        daybook(
            "restore", "--from", backup, "--keys", c.dir, "--dir", new, *until, *layout
        ).check_returncode()
        wrong = []
        if (verdict := daybook(*verify, new / "log1")).returncode != 0:
            wrong.append(
                f"a true receipt at {position}, against the log restored to {position}: {verdict.stderr.strip()}"
            )
        env = {**os.environ, "DAYBOOK_MARKER_DIR": str(c.markers)}
        with subprocess.Popen(
            [rig.DAYBOOK, "up", "--dir", new], stdout=subprocess.PIPE, text=True, env=env
        ) as up:
            try:
                assert up.stdout and up.stdout.readline().startswith("ready")
                with psycopg.connect(
                    (new / "admin.url").read_text().strip(), autocommit=True
                ) as restored:
                    restored.execute(query.encode())
                    if (found := restored.info.parameter_status("daybook.position")) != position:
                        wrong.append(
                            f"{query} read position {position}, and now reads {found}, made after that time"
                        )
            finally:
                up.terminate()
        return wrong


run(check)
