"""`archive status` vouches for an archive that cannot be restored, if a small part is emptied after its writer has died (P147, P148; W176).

Steps: archive five writes. Kill the projection that uploads. Nobody writes. One small part is cut to no bytes. Wait 15 s.
Expected: the other projection mends it, as it does a missing one, or `archive status` tells.
Got: the full `archived_position` and no advice, and `restore` fails.
CONTROL=1 deletes the file instead.
"""

import json
import os
import time

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(projections=2) as c:
        archive, db = c.scratch / "archive", c.connect()
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        db.execute("CREATE TABLE t (a int)")

        def has_small_parts() -> bool:
            db.execute("INSERT INTO t VALUES (1)")
            last = int(db.info.parameter_status("daybook.position"))
            wait_for(
                "the archive", lambda: all(it["archived_position"] >= last for it in reports())
            )
            joined = int(max(archive.glob("part-" + "?" * 20)).name[5:])
            return sum(int(it.name[:20]) > joined for it in archive.glob("recent/*")) >= 5

        def reports() -> list[dict]:
            return [c.status()[it]["archives"][0] for it in c.projections]

        wait_for("the settings", lambda: all(c.status()[it]["archives"] for it in c.projections))
        wait_for("small parts", has_small_parts)
        c.kill(
            *(name for name, it in zip(c.projections, reports(), strict=True) if it["is_uploading"])
        )
        small = sorted((archive / "recent").iterdir())[-3]
        small.unlink() if CONTROL else os.truncate(small, 0)
        time.sleep(15)
        status = json.loads(daybook("archive", "status", "--config", c.config, "--json").stdout)
        done = daybook("restore", "--from", archive, "--keys", c.dir, "--dir", c.scratch / "new")
        is_vouched = status["archived_position"] > 0 and not status["advice"]
        said = f"archived_position is {status['archived_position']}, but {done.stderr.strip()}"
        return [said] * (is_vouched and done.returncode != 0)


run(check)
