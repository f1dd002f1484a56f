"""A trimmed cluster never serves again, once every member is replaced and the projection emptied.

Expected (docs/archive.md): `archive set` gives the key back. With CONTROL=1 proj1 is not replaced.
"""

import os
import shutil

from rig import Cluster, daybook, run
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def empty(c: Cluster, name: str) -> None:
    c.kill(name)
    shutil.rmtree(c.dir / name)
    c.start(name)


def check() -> list[str]:
    with Cluster(logs=3) as c:
        archives, config = Archives(c), ("--config", c.config)
        archives.trim()
        for name in c.logs if CONTROL else ["proj1", *c.logs]:
            address = f"127.0.0.1:{c.ports[name]}"
            daybook("member", "replace", name, address, *config).check_returncode()
            empty(c, name)
            c.settle()
        empty(c, "proj1")
        done = archives.run("set", archives.one, archives.two)
        return [f"archive set says {done.stderr!r}"] if done.returncode else []


run(check)
