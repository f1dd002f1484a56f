"""An archive's folder hangs. `hanging.py` has what is expected. Needs cc and $WEED."""

from hanging import hang_in_turn
from rig import run

THINGS = [lambda it: it.archive(it.archives[0]), lambda it: it.archive(it.archives[2])]

run(lambda: hang_in_turn(*THINGS))
