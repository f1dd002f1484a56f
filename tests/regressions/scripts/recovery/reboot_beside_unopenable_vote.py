"""After a reboot of the machines, one replica's unopenable `vote` keeps the whole cluster down (P3, P70).

The steps and the control are those of reboot_beside_unopenable_file.
"""

from reboot_beside_unopenable_file import case
from rig import run

run(lambda: case("vote"))
