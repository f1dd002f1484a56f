"""A cache's fetch heeds a cancel, `statement_timeout` and `daybook.wait_limit`, on any thread.

CONTROL=1 leaves the archive answering.
"""

import os
import threading
import time
from contextlib import nullcontext

from caching import SCAN, Caches, outcome
from rig import Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))
STATEMENTS = {
    "a lookup": "SELECT note FROM rx WHERE id = 5000",
    "a write": "UPDATE rx SET note = note || '.' WHERE id = 15000",
    "a scan": SCAN,
}
WAYS = {
    "a wait limit": ("SET daybook.wait_limit = '1s'", "YD003"),
    "a timeout": ("SET statement_timeout = '1s'", "57014"),
    "a cancel": ("", "57014"),
}


def attempt(c: Cluster, cache: str, way: str, kind: str) -> list[str]:
    setting, wanted = WAYS[way]
    with c.connect(cache) as db:
        db.execute("SET daybook.wait_limit = '60s'")
        timer = threading.Timer(1, db.cancel_safe)
        if not CONTROL:
            db.execute(setting) if setting else timer.start()
        began = time.monotonic()
        got = outcome(lambda: db.execute(STATEMENTS[kind]))
        took = time.monotonic() - began
        timer.cancel()
    if got == "ok" if CONTROL else got == wanted and took < 4:
        return []
    return [f"with {way} after 1 s, {kind} got {got} after {took:.1f} s; expected {wanted}"]


def check() -> list[str]:
    with Cluster(projections=3) as c:
        caches = Caches(c)
        cache = caches.add()
        with c.connect(cache) as db:
            db.execute("UPDATE rx SET fills = 1 WHERE id = 1")
            db.execute("SELECT note FROM rx WHERE id = 1")
        c.kill("proj1", "proj2", "proj3")
        with nullcontext() if CONTROL else caches.silence():
            return [
                it for way in WAYS for kind in STATEMENTS for it in attempt(c, cache, way, kind)
            ]


run(check)
