"""An archive's S3 server hangs. `hanging.py` has what is expected. Needs cc and $WEED."""

from hanging import BUCKET, hang_in_turn
from rig import run

THINGS = [lambda it: it.archive(BUCKET)]

run(lambda: hang_in_turn(*THINGS))
