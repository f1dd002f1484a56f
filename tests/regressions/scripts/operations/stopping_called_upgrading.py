"""A projection gets SIGTERM while a client is in a transaction, and the operator runs `status`.
Expected (P97): no word of an upgrade, since there is none. CONTROL=1 sends no SIGTERM.
"""

import os
import time

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster(projections=2) as c:
        db = c.connect()
        db.execute("CREATE TABLE rx (id int)")
        db.execute("BEGIN; INSERT INTO rx VALUES (1)")
        if os.environ.get("CONTROL") != "1":
            c.processes["proj1"].terminate()
        time.sleep(0.5)
        said = daybook("status", "--config", c.config).stdout
        print(said)
        return [line.strip() for line in said.splitlines() if "upgrading" in line]


run(check)
