"""Many lockers on a slow projection cost another projection's writer one of their turns, and not all.

Steps: 24 clients of a projection that hears the log 0.125 s late keep locking a row, which four others update.
Expected (P56): no near write fails or takes 3 s, and the far ones still commit. CONTROL=1 leaves out the delay.
"""

import time

from links import Linked
from rig import run
from slow_projection import Scene, lock_and_update, update


def check() -> list[str]:
    with Linked(1, 2) as c:
        scene = Scene(c, 0)
        patient = "-c daybook.wait_limit=60s"
        scene.far = [c.connect("proj2", options=patient) for _ in range(24)]
        scene.delay(0.125)
        time.sleep(2)
        near, far = scene.play(update, lock_and_update, 8)
        scene.check_count()
    failed, longest = {it.code for it in near} - {"ok"}, max(it.took for it in near)
    commits = sum(it.code == "ok" for it in far)
    return (
        [f"near writers got {failed}"] * bool(failed)
        + [f"a near writer waited {longest:.1f} s"] * (longest > 3)
        + [f"only {commits} far transactions committed"] * (commits < 12)
    )


run(check)
