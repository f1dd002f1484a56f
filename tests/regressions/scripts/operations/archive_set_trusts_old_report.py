"""`archive set` exits with 0 while the place is empty, going by what the projections saw there before it was lost.

Steps: archive an idle cluster, remove the folder, set it again and verify it at once. CONTROL=1 sets another folder.
"""

import os
import shutil
import time

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c:
        folder, command = c.scratch / "archive", ["archive", "set", "--config", c.config]
        daybook(*command, folder).check_returncode()
        time.sleep(2)
        shutil.move(folder, c.scratch / "lost")
        if os.environ.get("CONTROL") == "1":
            folder = c.scratch / "other"
        daybook(*command, folder, "--start-again").check_returncode()
        verify = daybook("verify", "--data", folder, "--keys", c.dir)
    return [f"set exited with 0, and then: {verify.stderr}"] * bool(verify.returncode)


run(check)
