"""`daybook verify --log` says nothing of a log that has lost its last committed entries.

Steps: copy a log replica's folder, and take a backup. Commit 20 more writes, and take a second backup, which the
auditor keeps. She is then handed the earlier folder, or the earlier backup, and verifies it against her own copy.
Expected: docs/evidence.md says that "a cut" is caught by `--log`, which names the position. A copy may merely lag,
so a line of "not checked" that gives the other copy's last position is right too.
Got: "matches the other copy", "ok", and no word that the other copy goes further.
"""

import re
import shutil

from rig import Cluster, daybook, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        folder, backup, kept = (c.scratch / name for name in ("folder", "backup", "kept"))
        c.connect().execute("CREATE TABLE rx (id int PRIMARY KEY)")
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        c.stop("proj1", "log1")
        shutil.copytree(c.dir / "log1", folder)
        c.start("log1", "proj1")
        c.settle()
        db = c.connect()
        for number in range(20):
            db.execute("INSERT INTO rx VALUES (%s)", [number])
        daybook("backup", "--config", c.config, "--to", kept).check_returncode()
        [last] = re.findall(r"log: (\d+) entries", daybook("verify", "--data", kept).stdout)
        for cut in (folder, backup):
            keys = ["--keys", c.config]
            verified = daybook("verify", "--data", cut, "--log", kept, *keys)
            assert "encrypted" not in verified.stderr, verified.stderr
            if verified.returncode == 0 and not re.search(rf"\b{last}\b", verified.stdout):
                said = [
                    line.strip()
                    for line in verified.stdout.splitlines()
                    if "copy" in line or line == "ok"
                ]
                wrong.append(
                    f"the {cut.name} lacks entries up to {last} that the other copy has, and verify said {said}"
                )
    return wrong


run(check)
