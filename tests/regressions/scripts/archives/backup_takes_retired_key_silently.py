"""`backup` uses the retired key with no warning, once archiving has stopped.

Promise: archive.md: the new key "alone opens any write from after it returns", and a machine that lacks it refuses.
Steps: the keys are copied to a backup machine. `rotate-key`, and then `archive stop`. That machine backs up a later write.
Expected: a refusal that writes nothing, and with --allow-retired-key a warning. Got: neither, and the keys from before the rotation read the backup.
CONTROL=1 leaves out `archive stop`.
"""

import os
import shutil

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        backup, safe, other = (c.scratch / it for it in ("backup", "safe", "other"))
        daybook("archive", "set", "--config", c.config, c.scratch / "archive").check_returncode()
        for folder in safe, other:
            shutil.copytree(c.dir / "keys", folder / "keys")
            shutil.copy(c.config, folder)
        daybook("archive", "rotate-key", "--config", c.config, "--keys", safe).check_returncode()
        if os.environ.get("CONTROL") != "1":
            daybook("archive", "stop", "--config", c.config).check_returncode()
        db.execute("CREATE TABLE t (n INT)")
        command = ["backup", "--config", other / "cluster.toml", "--to", backup]
        refused = daybook(*command)
        if not refused.returncode or "--allow-retired-key" not in refused.stderr or backup.exists():
            return [f"it was not refused before it wrote: {refused.stderr}"]
        done = daybook(*command, "--allow-retired-key")
        done.check_returncode()
        daybook("verify", "--data", backup, "--keys", other).check_returncode()
        return ["retired keys open the backup, and nothing warned"] * ("retired" not in done.stderr)


run(check)
