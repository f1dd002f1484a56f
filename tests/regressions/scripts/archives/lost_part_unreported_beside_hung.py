"""While one archive hangs, `archive status` vouches for the other although it has lost a part, and cannot be restored.

Promises: P147, P148 ("`status` tells ... of damage that stands"), and docs/archive.md: the newest parts "are listed every five
seconds", "a damaged archive counts as 0", and an outage stops "no other archive".
Steps: a trimmed cluster has two archives. The first hangs. The second loses a part from below the floor.
Expected: within seconds, it is reported as damaged, and counts as 0.
Got: it "reaches" the newest position, with no damage and no problem. A restore from it fails.
CONTROL=1 leaves the first archive sound.
"""

import json
import os
import time

from hung import hang
from rig import Cluster, daybook, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"
SECONDS = int(os.environ.get("WAIT", "75"))


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        archives = Archives(c)
        archives.trim()

        def is_second_part_trimmed() -> bool:
            archives.fill(8)
            # A new uploader joins the small parts.
            c.stop(*c.projections)
            c.start(*c.projections)
            c.settle()
            archives.fill(1)
            time.sleep(12)
            parts = sorted(archives.two.glob("part-*"))
            return len(parts) > 2 and int(parts[2].name[5:]) <= min(archives.floors())

        wait_for("a higher floor", is_second_part_trimmed, 120)
        if not CONTROL:
            hang(c, archives.one)
        lost = sorted(archives.two.glob("part-*"))[1]
        # In so short a log, the replicas may still have every part in memory.
        c.stop(*c.logs)
        lost.unlink()
        c.start(*c.logs)
        c.settle()
        began, db = time.monotonic(), c.connect()
        while (took := time.monotonic() - began) < SECONDS:
            db.execute("INSERT INTO filler VALUES (gen_random_uuid(), '')")
            seen = json.loads(archives.run("status", "--json").stdout)["archives"][1]
            if seen["damage"] or seen["problem"] or lost.exists():
                print(f"told or mended after {took:.0f} s: {seen}")
                return []
            time.sleep(1)
        done = daybook(
            "restore", "--from", archives.two, "--keys", archives.safe, "--dir", c.scratch / "new",
            "--logs", 1, "--projections", 1, "--base-port", c.base_port + 50,
        )  # fmt: skip
        line = f"after {took:.0f} s it is said to reach {seen['archived_position']}: {done.stderr}"
        return [line] if done.returncode else []


run(check)
