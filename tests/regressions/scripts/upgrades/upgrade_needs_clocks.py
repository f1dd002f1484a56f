"""After the upgrade from 0.3.0, a cluster whose clocks differ by a second admits nobody, not even to read the past.

Steps: 0.3.0 runs on three log replicas whose clocks are -1 s, 0 and +1 s off (needs a C compiler), and `status` finds
nothing wrong. Stop every node, and start them all with the new binary. Log in as a `synced` role and read
`AS OF POSITION`. Then try the old binary again. CONTROL=1 leaves the clocks right.
Expected: the row. Only writes wait for clocks (crates/log/README.md: "Elections and reads go on"), and "projections take
clients once a majority of the log replicas has committed the new version".
Got: 57P03 at login for as long as the clocks differ, and 0.3.0 refuses the folders.

DAYBOOK_THIRD names the binary of 0.3.0.
"""

import os
import subprocess
import time

import psycopg
import rig
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_THIRD"]
SHIM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *out) {
  int result = syscall(SYS_clock_gettime, id, out);
  if (id == CLOCK_REALTIME) out->tv_sec += atoi(getenv("AHEAD"));
  return result;
}
"""


class Skewed(Cluster):
    def start(self, *names: str, **env: str) -> None:
        library = self.scratch / "shim.so"
        if not library.exists():
            subprocess.run(
                ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library],
                input=SHIM,
                text=True,
                check=True,
            )
        for name in names:
            ahead = 0 if CONTROL else {"log1": -1, "log3": 1}.get(name, 0)
            super().start(name, LD_PRELOAD=str(library), AHEAD=str(ahead))


def check() -> list[str]:
    rig.DAYBOOK = OLD
    with Skewed(logs=3) as c:
        with c.officer("synced") as db:
            db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
            [(position,)] = db.execute("INSERT INTO rx VALUES (1) RETURNING _position")
        print("before:", daybook("status", "--config", c.config).stdout.splitlines()[-1])
        c.stop(*c.ports)
        rig.DAYBOOK = NEW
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
        c.stop(*c.ports)
        rig.DAYBOOK = OLD
        c.start("log1")
        c.processes["log1"].wait(10)
        print("0.3.0 again:", c.output("log1").read_text().splitlines()[-1])
        return [f"10 s after the upgrade, with every node up, no reader is admitted: {refusal}"]


run(check)
