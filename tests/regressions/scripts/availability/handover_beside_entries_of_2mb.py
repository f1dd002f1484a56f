"""`daybook lead` still fails a small write beside entries of just under 2 MiB.

Promise: P73 (no write fails for `daybook lead`). The fix of H44.
Steps: proj2 hears each log replica at 1 MB/s, and has one small writer. Four rows of 2 MB commit
through proj1, one by one. Then the lead moves. All of that is repeated with nodes of 0.6.0.
Expected: no write fails, since `lead` refuses and names proj2. With --now, the lead moves at once.
Got: the lead moves at once, and a write gets YD003.
CONTROL=1 leaves the lead where it is. WHOLE=1 sends one row of 8 MB.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import rig
from links import Linked
from rig import daybook, run
from slow_projection import keep_writing

NEW = rig.DAYBOOK


def attempt(nodes: str) -> list[str]:
    rig.DAYBOOK = nodes
    with Linked(3, 2) as c, c.connect() as db, ThreadPoolExecutor(1) as pool:
        rig.DAYBOOK = NEW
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
        led = daybook("lead", heir, "--config", c.config)
        wrong = [f"a small write got {it.code}" for it in small.result() if it.code != "ok"][:1]
        if wrong or heir == leader:
            return wrong
        if not led.returncode or "proj2" not in led.stderr or "--now" not in led.stderr:
            return [f"expected a refusal that names proj2, got {led.stdout}{led.stderr}"]
        if c.leader() != leader:
            return ["the lead moved after the refusal"]
        db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(12_000_000)])
        daybook("lead", heir, "--now", "--config", c.config).check_returncode()
        return ["the lead did not move"] * (c.leader() != heir)


run(lambda: attempt(NEW) + attempt(os.environ["DAYBOOK_SIXTH"]))
