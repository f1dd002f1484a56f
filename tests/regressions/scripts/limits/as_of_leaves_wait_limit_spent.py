"""A statement is refused before its wait limit is up, after a message that ended with a query AS OF.

Steps: replay a seed of the simulator that shows it. A change to the simulated code can move the bug to other seeds,
so a pass alone does not prove a fix. CONTROL=1 runs the next seed, which does not meet it.
"""

import os
import subprocess

from rig import run

SEED = 1000000060003300 + (os.environ.get("CONTROL") == "1")


def check() -> list[str]:
    command = [os.environ["DAYBOOK"], "sim", "--seed", str(SEED)]
    done = subprocess.run(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
    )
    found = [line for line in done.stdout.splitlines() if line.startswith("violation")]
    assert found or done.returncode == 0, done.stdout
    return found


run(check)
