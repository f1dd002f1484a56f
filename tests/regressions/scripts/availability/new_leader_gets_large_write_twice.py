"""A large write whose leader changes on its way is sent to the new one twice, and misses its wait limit.

Steps: a projection's links carry 2 MB a second. A client inserts 12 MB, for which it may wait 10 s. After the first
megabyte, another write commits and `daybook lead` moves the leader. CONTROL=1 leaves the leader alone.
Expected: "no write fails for it" (docs/commands.md, P73), and the new leader gets the bytes once.
Got: YD003. The new leader got all of it under a snapshot from before its term, and refused that.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from links import Linked
from rig import daybook, run, wait_for

BYTES = 12_000_000


def check() -> list[str]:
    with Linked(3, 2) as c, c.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("CREATE TABLE scans (id INT PRIMARY KEY, body BYTEA)")
        leader = c.leader()
        heir = next(it for it in c.logs if it != leader)
        for log in c.logs:
            c.links["proj1", log].bytes_a_second = 2_000_000
        write = pool.submit(db.execute, "INSERT INTO scans VALUES (1, %b)", [os.urandom(BYTES)])
        wait_for("the first parts", lambda: c.links["proj1", leader].carried_bytes > 1_000_000)
        with c.connect("proj2") as other:
            other.execute("INSERT INTO scans VALUES (2, NULL)")
        if not os.environ.get("CONTROL"):
            daybook("lead", "--config", c.config, heir).check_returncode()
        wrong = [f"the write failed: {error}"] if (error := write.exception()) else []
        if (carried := c.links["proj1", heir].carried_bytes) > BYTES * 1.25:
            wrong.append(f"the new leader was sent {carried} bytes for a row of {BYTES}")
        return wrong


run(check)
