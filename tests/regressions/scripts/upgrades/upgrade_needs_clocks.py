"""After the upgrade from 0.3.0, a cluster whose clocks differ by a second admits nobody, not even to read the past.

Steps: 0.3.0 runs on three log replicas whose clocks are -1 s, 0 and +1 s off (needs a C compiler), and `status` finds
nothing wrong. Stop every node, and start them all with the new binary. Log in as a `synced` role and read
`AS OF POSITION`. CONTROL=1 leaves the clocks right.
Expected: the row. Only writes wait for clocks (crates/log/README.md: "Elections and reads go on"), and "projections take
clients once a majority of the log replicas has committed the new version".
Got: 57P03 at login for as long as the clocks differ, and 0.3.0 refuses the folders.

"""

import os
import time

import psycopg
from rig import Cluster, daybook, run
from stored import Stored, shifted_clock

CONTROL = os.environ.get("CONTROL") == "1"


class Skewed(Stored):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            ahead = 0 if CONTROL else {"log1": -1, "log3": 1}.get(name, 0)
            super().start(name, **shifted_clock(self.scratch / name, self.shift + ahead))


def make(c: Cluster) -> int:
    with c.officer("synced") as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
        [(position,)] = db.execute("INSERT INTO rx VALUES (1) RETURNING _position")
    return position


def check() -> list[str]:
    with Skewed("0.3.0", make, logs=3, starts=False) as c:
        position = c.made
        c.start(*c.ports)
        deadline = time.monotonic() + 10
        while True:
            try:
                with c.connect(user="officer", password="pw") as db:
                    rows = db.execute("SELECT id FROM rx AS OF POSITION %s", [position]).fetchall()
                    return [] if rows == [(1,)] else [f"got {rows}"]
            except psycopg.OperationalError as error:
                refusal = str(error).splitlines()[0].split("FATAL:")[-1].strip()
            if time.monotonic() > deadline:
                break
            time.sleep(0.2)
        print(daybook("status", "--config", c.config).stdout)
        return [f"10 s after the upgrade, with every node up, no reader is admitted: {refusal}"]


run(check)
