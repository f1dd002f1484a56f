"""`daybook lead` still fails a small write beside entries of just under 2 MiB.

Promise: P73 (no write fails for `daybook lead`). The fix of H44.
Steps: proj2 hears each log replica at 1 MB/s, and has one small writer. Four rows of 2 MB commit
through proj1, one by one. Then the lead moves.
Expected: no write fails. Got: the lead moves at once, and a write gets YD003.
CONTROL=1 leaves the lead where it is. WHOLE=1 sends one row of 8 MB: the handover waits 6 s, and the writer gets 57P01.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from links import Linked
from rig import daybook, run
from slow_projection import keep_writing


def check() -> list[str]:
    with Linked(3, 2) as c, c.connect() as db, ThreadPoolExecutor(1) as pool:
        db.execute("CREATE TABLE scans (body BYTEA); CREATE TABLE rx (n INT)")
        leader = c.leader()
        heir = leader if os.environ.get("CONTROL") == "1" else min(set(c.logs) - {leader})
        for log in c.logs:
            c.links[log, "proj2"].bytes_a_second = 1e6
        small = pool.submit(
            keep_writing, c.connect("proj2"), lambda it: it.execute("INSERT INTO rx VALUES (1)"), 16
        )
        time.sleep(1)
        for size in [8_000_000] if os.environ.get("WHOLE") else [2_000_000] * 4:
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(size)])
        began = time.monotonic()
        daybook("lead", heir, "--config", c.config).check_returncode()
        print(f"lead took {time.monotonic() - began:.1f} s")
        print(f"longest write {max(it.took for it in small.result()):.1f} s")
        return [f"a small write got {it.code}" for it in small.result() if it.code != "ok"][:1]


run(check)
