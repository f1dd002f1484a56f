"""One seed of the simulator breaks the check that no entry is dated before every clock.

It is not known whether the log or the check is wrong. Any change to the log may move this seed's events, so a pass
proves no fix. CONTROL=1 runs the next seed.
"""

import os

from rig import daybook, run

SEED = 2710701116 + (os.environ.get("CONTROL") == "1")


def check() -> list[str]:
    done = daybook("sim", "--seed", SEED)
    return [line for line in (done.stdout + done.stderr).splitlines() if "violation:" in line]


run(check)
