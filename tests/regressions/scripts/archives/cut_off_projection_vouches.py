"""`archive status` vouches for a deleted archive for as long as one projection is cut off from the log (P147, P148; W176).

Steps: archive some writes. Cut proj2 off from the log. Delete the archive. Wait 12 s, and run `archive status`.
Expected: `archived_position` 0, and that the archive fails.
Got: the old position, and that the archive "goes on without proj1", though the command itself found nothing there.
CONTROL=1 cuts nothing off.
"""

import json
import os
import shutil
import time

from links import Linked
from rig import daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Linked(1, 2) as c:
        archive = c.scratch / "archive"
        c.connect().execute("CREATE TABLE rx (id int); INSERT INTO rx VALUES (1)")
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        wait_for(
            "proj2's look",
            lambda: any(it["archived_position"] for it in c.status()["proj2"]["archives"]),
        )
        c.links["proj2", "log1"].is_held = c.links["log1", "proj2"].is_held = not CONTROL
        time.sleep(15)
        shutil.rmtree(archive)
        time.sleep(12)
        status = json.loads(daybook("archive", "status", "--config", c.config, "--json").stdout)
        position, advice = status["archived_position"], [it["wrong"] for it in status["advice"]]
        return [f"a deleted archive reaches position {position}: {advice}"] * (position > 0)


run(check)
