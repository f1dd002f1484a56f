"""A projection's disk hangs. `hanging.py` has what is expected. Needs cc and $WEED."""

from hanging import hang_in_turn
from rig import run

THINGS = [lambda it: it.disk("proj1"), lambda it: it.disk("proj3"), lambda it: it.disk(it.cache)]

run(lambda: hang_in_turn(*THINGS))
