"""Beside replicas of 0.6.0, one of this build never sets aside an open segment that does not open (P70, P74).

Needs DAYBOOK_SIXTH. Steps: three log replicas, of which only log1 still runs 0.6.0. log3 restarts, and cannot open its open segment. The others commit a write.
Expected: it is mended, as by the build before. Got: it takes no part, so the upgrade cannot go on without an outage.
CONTROL=1 has no log replica of 0.6.0.
"""

import rig
from rig import daybook, run, wait_for
from sick import CONTROL, NEW, SIXTH, Sick


def mix(c: Sick) -> None:
    c.old = frozenset(["proj1"] if CONTROL else ["proj1", "log1"])


def check() -> list[str]:
    rig.DAYBOOK = SIXTH
    with Sick(logs=3, before_start=mix) as c:
        rig.DAYBOOK = NEW
        c.connect().execute("CREATE TABLE t (id int)")
        c.stop("log3")
        c.spoil("log3", "*.open")
        c.start("log3")
        assert c.writes_within(20)
        try:
            wait_for("log3", lambda: c.status()["log3"]["state"] == "serving", 30)
        except TimeoutError:
            print(daybook("status", "--config", c.config).stdout)
            return ["log3 is not mended in 30 s, though the other two commit"]
        return []


run(check)
