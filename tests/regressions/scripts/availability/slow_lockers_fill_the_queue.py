"""Three clients of a projection that hears the log 0.4 s late keep locking a busy row.

Expected (P56): a writer on another projection waits for the first of them at most, and never fails.
Got: it waited behind them all. CONTROL=1 leaves out the delay.
"""

from links import Linked
from rig import run
from slow_projection import Scene, held_up, lock_and_update, update


def check() -> list[str]:
    with Linked(1, 2) as c:
        scene = Scene(c, 0.4)
        near, _ = scene.play(update, lock_and_update, 12)
        scene.check_count()
    return held_up(near, 0.3)


run(check)
