"""Log replicas go on trimming after one archive has become a link to the other, or into it.

Expected (docs/trimming.md): they stop, `status` says why, and a third archive lets them go on.
With CONTROL=1 the link leads to a folder of its own, and they never stop.
"""

import os
import time

from rig import Cluster, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"
#: Outlasts the tree's next save, and the next look at the archives.
WATCH_SECONDS = 15


def check_link(moved_to: str, target: str) -> list[str]:
    with Cluster() as c:
        archives = Archives(c)
        archives.trim()
        with c.connect() as admin:
            [(linked_at,)] = admin.execute("SELECT max(_position) FROM filler")
        c.pause(*c.ports)
        archives.two.rename(c.scratch / moved_to)
        archives.two.symlink_to(c.scratch / target)
        c.resume(*c.ports)
        archives.fill(40)
        if not CONTROL:
            time.sleep(WATCH_SECONDS)
            if archives.floors()[0] > linked_at:
                return [f"with a link to {target}, the floor rose past {linked_at}"]
            if "they are one copy" not in (said := archives.run("status")).stdout + said.stderr:
                return [f"with a link to {target}, status says {said.stdout!r}"]
            archives.run("set", archives.one, archives.two, archives.three).check_returncode()
            archives.run("set", archives.one, archives.three).check_returncode()
        wait_for("a higher floor", lambda: archives.floors()[0] > linked_at)
        return []


def check() -> list[str]:
    if CONTROL:
        return check_link("moved", "moved")
    return check_link("lost", "one") + check_link("one/inner", "one/inner")


run(check)
