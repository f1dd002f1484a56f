"""After a restore of the whole backup, `AS OF TIME` reads the restore's own entry, which was made after that time.

Steps: write a row, and take the backup, which ends at P. Note the time t, write again, and ask for the position and hash
`AS OF TIME t`. The cluster is lost, and restored with no `--position`. Ask the same again.
Expected: P and its hash, as in 0.3.0 (P31, P34, P94). Got: P + 1, and another hash.

CONTROL=1 takes one more backup after the second write.
"""

import os
import time
from datetime import UTC, datetime

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        backup, new = c.scratch / "backup", c.scratch / "new"
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1)")
            time.sleep(1.5)
            daybook("backup", "--config", c.config, "--to", backup).check_returncode()
            moment = f"AS OF TIME '{datetime.now(UTC)}'"
            time.sleep(0.1)
            db.execute("DELETE FROM rx")
            query = f"SELECT position, encode(hash, 'hex') FROM daybook.applied {moment}"
            before = db.execute(query).fetchall()
        if CONTROL:
            daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        c.kill(*c.ports)
        daybook(
            *("restore", "--from", backup, "--keys", c.dir, "--dir", new),
            *("--logs", 1, "--projections", 1, "--base-port", c.ports["proj1"]),
        ).check_returncode()
        c.config, c.url = new / "cluster.toml", (new / "admin.url").read_text().strip()
        c.start(*c.ports)
        c.settle()
        with c.connect() as db:
            after = db.execute(query).fetchall()
        return [] if after == before else [f"{moment} was {before}, and is {after}"]


run(check)
