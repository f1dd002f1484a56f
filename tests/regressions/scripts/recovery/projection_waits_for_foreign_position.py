"""A projection whose manifest is ahead of the log, and names a missing file, empties itself and never serves.

Steps: give a stopped projection the `manifest` of a cluster with a longer log, as of the one that this cluster was
restored from. Start it.
Expected: it rebuilds and serves, or it reports `failed` and keeps its data (docs/guarantees.md).
Got: it finds the files missing, removes its own, and replays the whole log. It then stays `recovering` until the log
reaches the foreign manifest's position, which it takes for a commit point and for the position that it must regain.
"""

import contextlib
import shutil
import time

from rig import Cluster, daybook, run, wait_for


def load(c: Cluster, writes: int) -> None:
    db = c.connect()
    db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
    for key in range(writes):
        db.execute("INSERT INTO rx VALUES (%s)", (key,))
    time.sleep(1.2)
    c.stop("proj1")


def check() -> list[str]:
    with Cluster() as c:
        load(c, 5)
        with Cluster() as other:
            load(other, 500)
            shutil.copy(other.dir / "proj1" / "manifest", c.dir / "proj1")
        c.start("proj1")
        with contextlib.suppress(TimeoutError):
            wait_for(
                "proj1",
                lambda: (
                    not c.alive("proj1") or c.status()["proj1"]["state"] in ("serving", "failed")
                ),
                15,
            )
            return []
        status = daybook("status", "--config", c.config).stdout
        return [f"after 15 s, proj1 neither serves nor fails:\n{status}"]


run(check)
