"""A `vote` that does not open is not replaced by the marker's unless the `ceiling` opens too, though that is not used (P69).

Steps: three log replicas. log1 is down. log3's process restarts, with no reboot, and can open neither `vote` nor `ceiling`.
Expected (crates/log/README.md): after five seconds it "replaces it by the marker's vote". Got: it takes no part, and writes stop.
CONTROL=1 leaves the ceiling sound.
"""

from rig import run
from sick import CONTROL, Sick


def check() -> list[str]:
    with Sick(logs=3) as c:
        c.connect().execute("CREATE TABLE t (id int)")
        c.kill("log1", "log3")
        for file in ["vote"] if CONTROL else ["vote", "ceiling"]:
            c.spoil("log3", file)
        c.start("log3")
        return [] if c.writes_within(25) else ["log3 never takes the marker's vote"]


run(check)
