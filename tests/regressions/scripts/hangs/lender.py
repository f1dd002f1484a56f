"""A cache's lender hangs, or its disk does. `hanging.py` has what is expected. Needs cc and $WEED. Takes minutes."""

from hanging import hang_in_turn
from rig import run

THINGS = [lambda it: it.node(it.lender()), lambda it: it.disk(it.lender())]

run(lambda: hang_in_turn(*THINGS))
