"""After the upgrade, a true receipt of `history()` or `diff()` fails its replay if a column is a `VARCHAR(n)`.

Steps: under 0.3.0, take receipts of a record's history. Upgrade, back up, and replay them.
Expected: ok, since every row is the same (P42, P89). CONTROL=1 makes the column `TEXT`.
"""

import os

from rig import Cluster, daybook, run
from stored import Stored

TYPE = "TEXT" if os.environ.get("CONTROL") == "1" else "VARCHAR(40)"


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute(f"CREATE TABLE rx (id INT PRIMARY KEY, drug {TYPE}, quantity INT)".encode())
        db.execute("INSERT INTO rx VALUES (1, 'warfarin', 30)")
        first = db.info.parameter_status("daybook.position")
        db.execute("UPDATE rx SET quantity = 60")
        last = db.info.parameter_status("daybook.position")
    receipts = {
        "SELECT * FROM history('rx') WHERE id = 1": c.scratch / "history.json",
        f"SELECT * FROM diff('rx', {first}, {last})": c.scratch / "diff.json",
    }
    for sql, path in receipts.items():
        daybook("receipt", "--config", c.config, "--out", path, sql).check_returncode()
    return receipts


def check() -> list[str]:
    with Stored("0.3.0", make, projections=2) as c:
        receipts = c.made
        backup = c.scratch / "backup"
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        wrong = []
        for sql, path in receipts.items():
            done = daybook("receipt", "verify", path, "--keys", c.config, "--log", backup)
            if done.returncode:
                wrong.append(f"{sql}: expected ok, got {done.stderr.split('FAILED')[-1][:60]}")
        return wrong


run(check)
