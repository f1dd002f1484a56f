"""`archive trim` takes one folder for two archives, once a listed folder is a link to the other.

Expected (docs/trimming.md): it refuses. With CONTROL=1 there is no link, and it accepts.
"""

import os
import shutil

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        one, two, safe = (c.scratch / name for name in ("one", "two", "safe"))
        daybook("archive", "set", one, two, "--config", c.config).check_returncode()
        shutil.copytree(c.dir / "keys", safe / "keys")
        shutil.copy(c.config, safe)
        if not CONTROL:
            two.rename(c.scratch / "lost")
            two.symlink_to(one)
        done = daybook("archive", "trim", "--keep-mib", 0, "--keys", safe, "--config", c.config)
        return [] if (done.returncode == 0) == CONTROL else [f"trim exits with {done.returncode}"]


run(check)
