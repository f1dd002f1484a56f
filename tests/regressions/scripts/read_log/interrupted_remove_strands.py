"""Ctrl-C during `member remove` leaves a projection that is still a member, serves nobody, and is said to be recovering.

Steps: a session has a transaction open on proj2, so `member remove proj2` waits for five seconds. Interrupt it after two.
Expected: proj2 serves again, or is removed and exits, as in 0.3.0.
Got: it refuses every client for good, and `status` says "What to do: Nothing, as long as the figure rises".

With CONTROL=1 the command is not interrupted.
"""

import os
import signal
import subprocess
import time

import psycopg
from rig import DAYBOOK, Cluster, daybook, run


def check() -> list[str]:
    with Cluster(projections=2) as c:
        busy = c.connect("proj2")
        busy.execute("BEGIN; SELECT 1")
        command = subprocess.Popen([DAYBOOK, "member", "remove", "proj2", "--config", c.config])
        time.sleep(2)
        if os.environ.get("CONTROL") != "1":
            command.send_signal(signal.SIGTERM)
        command.wait()
        for _ in range(20):
            time.sleep(1)
            if not c.alive("proj2"):
                return []
            try:
                c.connect("proj2").execute("SELECT 1")
                return []
            except psycopg.OperationalError:
                pass
        print(daybook("status", "--config", c.config).stdout)
        return ["20 s later, proj2 still runs and refuses clients"]


run(check)
