"""During an upgrade, one full disk and one reboot stop all writes, though either release alone goes on (P68, P74).

Needs DAYBOOK_SIXTH. Steps: three log replicas, led by log1. log3's disk is full. log2 reboots. OLD names the nodes that still run 0.6.0 (default log1; or log3).
Expected: log2 rejoins, and writes go on. Got: none until space is freed. CONTROL=1 upgrades all three.
"""

import os
import time

import rig
from rig import daybook, run
from sick import CONTROL, SIXTH, Sick


def mix(c: Sick) -> None:
    c.old = frozenset(["proj1", *([] if CONTROL else os.environ.get("OLD", "log1").split(","))])


def check() -> list[str]:
    rig.DAYBOOK = SIXTH
    with Sick(logs=3, before_start=mix) as c:
        daybook("lead", "--config", c.config, "log1").check_returncode()
        c.connect().execute("CREATE TABLE t (id int)")
        (c.faults("log3") / "full0").touch()
        assert c.writes_within(20)
        time.sleep(1)
        c.kill("log2")
        c.forget("log2")
        c.start("log2")
        if c.writes_within(30):
            print("leader:", c.leader())
            return []
        return ["no write for 30 s, with all three running and two disks sound"]


run(check)
