"""Clients of a projection that hears the log 0.4 s late keep locking a busy row, with a `lock_timeout` or `NOWAIT`.

Expected (P56): they give way to the other projection's writers, as any lockers do. Got: those waited for each lock.
CONTROL=1 leaves out the delay.
"""

from links import Linked
from rig import run
from slow_projection import Connection, Scene, held_up, lock_and_update, update


def lock_at_once(db: Connection) -> None:
    with db.transaction():
        db.execute("SELECT mixed FROM stock WHERE id = 1 FOR UPDATE NOWAIT")
        update(db)


def check() -> list[str]:
    with Linked(1, 2) as c:
        scene = Scene(c, 0.4)
        for db in scene.far:
            db.execute("SET lock_timeout = '2s'")
        wrong = []
        for write in (lock_and_update, lock_at_once):
            near, far = scene.play(update, write, 10)
            others = {it.code for it in far} - {"ok", "55P03"}
            wrong += held_up(near, 0.3) + [f"far lockers got {others}"] * bool(others)
        scene.check_count()
    return wrong


run(check)
