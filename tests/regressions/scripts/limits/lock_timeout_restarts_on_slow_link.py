"""A locker on a projection that hears the log 0.4 s late keeps losing its turn, and its `lock_timeout` starts again each time.

Expected (P117): `55P03` once it has waited for 1 s. Got: `YD003`, at the wait limit of 5 s.
CONTROL=1 leaves out the delay.
"""

import time

from links import Linked
from rig import run
from slow_projection import Connection, Scene, lock_and_update, update


def lock_and_think(db: Connection) -> None:
    with db.transaction():
        db.execute("SELECT mixed FROM stock WHERE id = 1 FOR UPDATE")
        time.sleep(0.05)
        update(db)


def check() -> list[str]:
    with Linked(1, 2) as c:
        scene = Scene(c, 0.4)
        for db in scene.far:
            db.execute("SET lock_timeout = '1s'")
        _, far = scene.play(lock_and_think, lock_and_update, 12)
        scene.check_count()
    return [f"{it.code} after {it.took:.1f} s" for it in far if it.code not in ("ok", "55P03")]


run(check)
