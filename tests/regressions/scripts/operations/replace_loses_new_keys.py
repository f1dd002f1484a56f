"""Ctrl-C in `member replace` can leave a list whose keys were never saved, if the node runs from the operator's folder.

The node writes the new list to the shared cluster.toml as it leaves, before the command has written the keys.
Expected: the node starts again, with its old keys or its new ones. Got: "this key has been revoked; use the bundle".

CONTROL=1 lets the command finish.
"""

import os
import signal
import subprocess
import time

from rig import DAYBOOK, Cluster, run


def check() -> list[str]:
    with Cluster(3, 2) as c:
        for _ in range(3):
            before, address = c.config.read_text(), f"127.0.0.1:{c.ports['proj2']}"
            command = [DAYBOOK, "member", "replace", "proj2", address, "--config", c.config]
            replace = subprocess.Popen(command, stdout=subprocess.DEVNULL)
            while c.config.read_text() == before and replace.poll() is None:
                pass
            if os.environ.get("CONTROL") != "1":
                replace.send_signal(signal.SIGINT)
            replace.wait()
            time.sleep(1)
            c.kill("proj2")
            c.start("proj2")
            time.sleep(3)
            if not c.alive("proj2"):
                return [f"proj2 does not start: {c.output('proj2').read_text().splitlines()[-1]}"]
            c.settle()
        return []


run(check)
