"""One log replica cannot detect a rollback, so `status` and `up` must say so. Three can, and get no such line."""

import json
import signal
import subprocess

from rig import DAYBOOK, Cluster, daybook, run

RISK = "cannot detect a rollback"


def check() -> list[str]:
    wrong = []
    for logs in 1, 3:
        with Cluster(logs=logs) as c:
            said = {
                "status": daybook("status", "--config", c.config).stdout,
                "--json": str(json.loads(daybook("status", "--json", "--config", c.config).stdout)),
            }
            c.stop("proj1", *(f"log{n + 1}" for n in range(logs)))
            command = [DAYBOOK, "up", "--dir", c.dir]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
                assert up.stdout and any("Ctrl-C" in line for line in up.stdout)
                up.send_signal(signal.SIGINT)
                said["up"] = up.stdout.read()
            for name, text in said.items():
                if (RISK in text) != (logs == 1):
                    wrong.append(f"with {logs} log replicas, {name} says: {text}")
    return wrong


run(check)
