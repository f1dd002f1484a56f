"""A projection that hears the log 0.4 s late holds a busy row for that long at each of its turns.

Expected (P56): the other projection's writers of that row do not wait for it. Its own commit, or are told that
nothing was written, and they all commit once the row is theirs alone. Got: the others waited nearly all the time.
CONTROL=1 leaves out the delay.
"""

from links import Linked
from rig import run
from slow_projection import Scene, held_up, update


def check() -> list[str]:
    with Linked(1, 2) as c:
        scene = Scene(c, 0.4)
        near, far = scene.play(update, update, 12)
        unclear = {it.code for it in far} - {"ok", "YD003"}
        _, alone = scene.play(None, update, 4)
        refused = {it.code for it in alone} - {"ok"}
        scene.check_count()
    return (
        held_up(near, 0.3)
        + [f"far writers got {unclear}"] * bool(unclear)
        + [f"with the row to themselves, far writers got {refused}"] * bool(refused)
    )


run(check)
