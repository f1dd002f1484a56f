"""`archive stop` leaves out the writes of the last second, and does not say so.

Steps: write, stop archiving at once, and compare the archive with the last write's position. Then stop an archive that is gone.
Expected: the first holds every write, and the second is stopped with a warning. CONTROL=1 waits before the first stop, and ends there.
"""

import os
import re
import shutil
import time

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        folder, config = c.scratch / "archive", ["--config", c.config]
        db.execute("CREATE TABLE t (id int PRIMARY KEY)")
        daybook("archive", "set", *config, folder).check_returncode()
        for key in range(20):
            db.execute("INSERT INTO t VALUES (%s)", [key])
        [(last,)] = db.execute("SELECT max(_position) FROM t").fetchall()
        is_control = os.environ.get("CONTROL") == "1"
        time.sleep(5 * is_control)
        daybook("archive", "stop", *config).check_returncode()
        [held] = re.findall(r"log: (\d+) entries", daybook("verify", "--data", folder).stdout)
        wrong = [f"the archive ends at {held}, and the last write is {last}"] * (int(held) < last)
        if is_control:
            return wrong

        daybook("archive", "set", *config, folder).check_returncode()
        shutil.move(folder, c.scratch / "away")
        db.execute("INSERT INTO t VALUES (-1)")
        stop = daybook("archive", "stop", *config)
        stop.check_returncode()
    return wrong + ["no warning that the archive is short"] * ("may lack" not in stop.stderr)


run(check)
