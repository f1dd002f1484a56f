"""A projection hangs. `hanging.py` has what is expected. Needs cc and $WEED."""

from hanging import hang_in_turn
from rig import run

THINGS = [lambda it: it.node("proj1"), lambda it: it.node("proj3"), lambda it: it.node(it.cache)]

run(lambda: hang_in_turn(*THINGS))
