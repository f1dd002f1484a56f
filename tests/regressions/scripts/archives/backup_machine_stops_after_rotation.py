"""After `rotate-key`, a machine that lacks the new key can no longer add to a shared backup.

Promise: archive.md: one that lacks it adds parts under the retired key, if it is allowed to. backup.md: `backup` needs only the TLS key.
Steps: the operator's machine makes the whole runs, and a second machine, with only the TLS key, the quick ones.
The key is rotated, and each makes one more run.
Expected: the quick run saves the new write. Got: it exits with 1 and adds nothing, from then on.
CONTROL=1 leaves out the rotation.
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
        for file in (other / "keys/operator").iterdir():
            if file.stem != "tls":
                file.unlink()
        if os.environ.get("CONTROL") != "1":
            daybook(
                "archive", "rotate-key", "--config", c.config, "--keys", safe
            ).check_returncode()
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        db.execute("CREATE TABLE t (n INT)")
        flags = ["--quick", "--allow-retired-key"]
        quick = daybook("backup", "--config", other / "cluster.toml", "--to", backup, *flags)
        return [quick.stderr.strip()] * bool(quick.returncode)


run(check)
