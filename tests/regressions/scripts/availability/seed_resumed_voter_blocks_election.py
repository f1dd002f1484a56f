"""In one seed of the simulator, a replica wakes from a pause, votes, and then refuses every pre-vote for a second.

Any change to the system may move this seed's events, so a pass proves no fix. CONTROL=1 runs the next seed.
"""

import os

from rig import daybook, run

SEED = 5100009903 + (os.environ.get("CONTROL") == "1")


def check() -> list[str]:
    done = daybook("sim", "--seed", SEED)
    return [line for line in (done.stdout + done.stderr).splitlines() if "violation:" in line]


run(check)
