"""Once an archive's first part has been lost and mended, it is no longer listed, so its next damage goes unseen.

archive.md: "the newest are listed every five seconds. A lost or decayed file is mended", and "A damaged
archive counts as 0". P147: every archive holds the log up to `archived_position`.
Steps: an archive of a few parts. Delete the first, and wait until it is mended. Then cut it to half.
Expected: it is mended within seconds, or `archive status` tells of it.
Got: 40 s later `archive status` has no advice and the whole position, and `restore` fails.
CONTROL=1 leaves out the first loss.
"""

import json
import os
import time

from rig import Cluster, daybook, run, wait_for
from trimming import FILL


def check() -> list[str]:
    with Cluster() as c:
        place = c.scratch / "archive"
        first = place / f"part-{1:020}"
        with c.connect() as db:
            db.execute("CREATE TABLE filler (id UUID PRIMARY KEY, text TEXT)")
            for _ in range(80):
                db.execute(FILL)
        daybook("archive", "set", place, "--config", c.config).check_returncode()
        wait_for("two parts", lambda: len(list(place.glob("part-" + "[0-9]" * 20))) > 1)
        time.sleep(18)
        if os.environ.get("CONTROL") != "1":
            first.unlink()
            wait_for("the mending", first.exists)
        time.sleep(12)
        os.truncate(first, first.stat().st_size // 2)
        time.sleep(40)
        told = json.loads(daybook("archive", "status", "--json", "--config", c.config).stdout)
        layout = ["--dir", c.scratch / "new", "--logs", 1, "--projections", 1]
        restored = daybook("restore", "--from", place, "--keys", c.dir, *layout)
        if restored.returncode == 0 or told["advice"]:
            return []
        return [f"archived_position {told['archived_position']}, no advice, but {restored.stderr}"]


run(check)
