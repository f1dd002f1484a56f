"""After an interrupted `member replace`, all seems well, but the node can never start again.

Steps: in the folder that the nodes run from, as with `daybook up`, press Ctrl-C in `member replace log3` once it has
written the new key. The list of members is unchanged. Later, restart log3.
Expected: either the replacement has happened, or log3 starts as before.
Got: `status` finds nothing wrong. At its restart log3 exits, since its key is not the one that is certified or
listed.
CONTROL=1 leaves the command out.
"""

import os
import signal
import subprocess
import time

from rig import DAYBOOK, Cluster, daybook, run


def check() -> list[str]:
    with Cluster(logs=3) as c:
        key = c.dir / "keys/log3/tls.key"
        old_key, old_list, deadline = key.read_bytes(), c.config.read_bytes(), time.monotonic() + 20
        if os.environ.get("CONTROL") != "1":
            replace = [
                DAYBOOK,
                "member",
                "--config",
                c.config,
                "replace",
                "log3",
                f"127.0.0.1:{c.ports['log3']}",
            ]
            command = subprocess.Popen(replace)
            while (
                key.read_bytes() == old_key
                and command.poll() is None
                and time.monotonic() < deadline
            ):
                pass
            command.send_signal(signal.SIGINT)
            command.wait()
        time.sleep(2)
        if c.config.read_bytes() != old_list:
            return []
        before = daybook("status", "--config", c.config).stdout.splitlines()[-1]
        c.stop("log3")
        c.start("log3")
        if daybook("status", "--config", c.config, "--wait", 10).returncode == 0:
            return []
        return [
            f"status said {before!r}, and then log3 did not come back: {c.output('log3').read_text().splitlines()[-1]}"
        ]


run(check)
