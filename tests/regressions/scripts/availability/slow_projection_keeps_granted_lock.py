"""A lock that has been granted to a slow projection is honoured, for the round trips that its holder needs.

Steps: a client of a projection that hears the log 0.4 s late locks a quiet row, updates it at once, and commits.
Expected (P56): a writer of that row on another projection is not slowed. Got: it waits for those round trips.
CONTROL=1 leaves out the delay.
"""

from concurrent.futures import ThreadPoolExecutor

from links import Linked
from rig import run
from slow_projection import Scene, keep_writing, update


def check() -> list[str]:
    with Linked(1, 2) as c, ThreadPoolExecutor() as pool:
        scene = Scene(c, 0.4)
        with scene.far[0].transaction():
            scene.far[0].execute("SELECT mixed FROM stock WHERE id = 1 FOR UPDATE")
            near = pool.submit(keep_writing, scene.near[0], update, 1)
            update(scene.far[0])
        longest = max(it.took for it in near.result())
    return [f"the near writer waited {longest:.1f} s"] * (longest > 0.3)


run(check)
