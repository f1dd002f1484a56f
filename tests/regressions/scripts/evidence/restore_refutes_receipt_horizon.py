"""After `restore --position P`, a true receipt from before `P` is refuted by the restored cluster's log.

Steps: the horizon moves after `P`, and then a receipt is taken at a position before `P`. Restore to `P`, move the horizon there too,
and replay the receipt. Expected: ok (P94; "old receipts still verify"). CONTROL=1 takes the receipt before the horizon moves.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect() as db:

        def write(sql: str) -> int:
            db.execute(sql.encode())
            return int(db.info.parameter_status("daybook.position") or 0)

        old = write("CREATE TABLE rx (id INT PRIMARY KEY, quantity INT)")
        asked = write("INSERT INTO rx VALUES (1, 30)")
        good = write("INSERT INTO rx VALUES (2, 30)")
        receipt, backup, later = c.scratch / "rx.json", c.scratch / "b", c.scratch / "later"
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({old})".encode())
        question = ["--position", asked, "--out", receipt, "SELECT * FROM rx"]
        daybook("receipt", "--config", c.config, *question).check_returncode()
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        daybook(
            "receipt", "verify", receipt, "--keys", c.config, "--log", backup
        ).check_returncode()

        r = Cluster(projections=2)
        try:
            source = ["--from", backup, "--keys", c.dir, "--dir", r.dir, "--position", good]
            layout = ["--log", f"127.0.0.1:{r.ports['log1']}", "--projection"]
            layout += [f"127.0.0.1:{r.ports[name]}" for name in r.projections]
            daybook("restore", *source, *layout).check_returncode()
            r.url = (r.dir / "admin.url").read_text().strip()
            r.start(*r.ports)
            r.settle()
            with r.connect() as restored:
                restored.execute(f"CALL daybook.advance_horizon({asked})".encode())
            daybook("backup", "--config", r.config, "--to", later).check_returncode()
            done = daybook("receipt", "verify", receipt, "--keys", r.config, "--log", later)
        finally:
            r.__exit__()
        if done.returncode == 0:
            return []
        said = done.stderr.split("FAILED")[-1].strip()
        return [f"a receipt of position {asked}, in a log restored to {good}: FAILED{said}"]


run(check)
