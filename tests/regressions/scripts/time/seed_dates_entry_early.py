"""In one seed of the simulator, a leader writes an entry of its own with no agreed time, and learns the time in that step.

The check that no entry is dated before every clock must allow that. Any change to the log may move this seed's events, so a pass
proves no fix. CONTROL=1 runs the next seed.
"""

import os

from rig import daybook, run

SEED = 2710701116 + (os.environ.get("CONTROL") == "1")


def check() -> list[str]:
    done = daybook("sim", "--seed", SEED)
    return [line for line in (done.stdout + done.stderr).splitlines() if "violation:" in line]


run(check)
