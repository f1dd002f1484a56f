"""A log replica's disk hangs. `hanging.py` has what is expected. Needs cc and $WEED."""

from hanging import hang_in_turn
from rig import run

THINGS = [lambda it: it.disk(it.c.leader()), lambda it: it.disk(it.follower())]

run(lambda: hang_in_turn(*THINGS))
