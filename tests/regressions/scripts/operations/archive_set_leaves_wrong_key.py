"""A refused `archive set` leaves an `archive.key` that opens nothing, so that copy of the operator's keys looks whole.

Steps: set an archive and rotate its key, and then set another place from a copy of the keys that was made before.
Expected: a refusal and no file, and success once the file has been copied. CONTROL=1 copies it first.
"""

import os
import shutil

from rig import Cluster, daybook, run

KEY = "keys/operator/archive.key"


def check() -> list[str]:
    with Cluster() as c:
        copy = c.scratch / "copy"
        shutil.copytree(c.dir / "keys", copy / "keys")
        shutil.copy(c.config, copy)
        daybook("archive", "set", "--config", c.config, c.scratch / "one").check_returncode()
        safe = shutil.copytree(copy, c.scratch / "safe")
        daybook("archive", "rotate-key", "--config", c.config, "--keys", safe).check_returncode()
        again = ["archive", "set", "--config", copy, c.scratch / "two"]
        if os.environ.get("CONTROL") != "1":
            assert "Copy that file" in daybook(*again).stderr
            if (copy / KEY).exists():
                return [f"the refusal left a {KEY} that is not the archive's"]
        shutil.copy(c.dir / KEY, copy / KEY)
        daybook(*again).check_returncode()
    return []


run(check)
