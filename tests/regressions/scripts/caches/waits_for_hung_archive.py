"""A cache whose archive hangs moves to the other, however many of its reads hang there.

CONTROL=1 has the archive fail at once instead.
"""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

from caching import SCAN, Caches, outcome
from rig import Cluster, run, wait_for

CONTROL = bool(os.environ.get("CONTROL"))
READERS = 200


def check() -> list[str]:
    with Cluster(projections=3) as c:
        caches = Caches(c)
        caches.run("archive", "set", caches.archive, c.scratch / "other")
        cache = caches.add()
        caches.archive = Path(caches.report(cache)["archive"])
        readers = [c.connect(cache) for _ in range(READERS)]
        c.kill("proj1")
        if CONTROL:
            shutil.move(caches.archive, c.scratch / "lost")

        def look_up(number: int) -> str:
            sql = f"SELECT note FROM rx WHERE id = {number * 100}"
            return outcome(lambda: readers[number].execute(sql))

        with nullcontext() if CONTROL else caches.silence():
            with ThreadPoolExecutor(READERS) as pool:
                assert "YD003" in set(pool.map(look_up, range(READERS)))
            try:
                wait_for("a move", lambda: Path(caches.report(cache)["archive"]) != caches.archive)
            except TimeoutError:
                return ["after a minute, it still rests on the archive that hangs"]
            got = outcome(lambda: readers[0].execute(SCAN))
        return [] if got == "ok" else [f"a scan from the other archive got {got}"]


run(check)
