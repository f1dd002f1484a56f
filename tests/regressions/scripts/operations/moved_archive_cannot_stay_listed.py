"""Once log replicas trim, `archive set` refuses a listed folder that was moved and left a link.

Expected (docs/archive.md): it keeps its name, and the other archive can be replaced.
With CONTROL=1 it is not moved.
"""

import os

from rig import Cluster, run
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        archives = Archives(c)
        archives.trim()
        one, two, three = archives.one, archives.two, archives.three
        if not CONTROL:
            one.symlink_to(one.rename(c.scratch / "larger"))
        outcomes = [archives.run("set", one, two, three), archives.run("set", one, three)]
        return [f"archive set says {it.stderr!r}" for it in outcomes if it.returncode]


run(check)
