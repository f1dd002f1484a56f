"""The disaster steps still overwrite the old archive's only key, if 0.5.0 did the restore (W177; docs/disaster.md, step 5).

Steps: 0.5.0 archives, loses the site, and restores with `--leave-log`. Upgrade. Follow step 5: set two new archives, and copy the keys off the site.
Expected: "The new keys open the old archive too", or a warning from `archive set`.
Got: no warning, and the off-site keys no longer open the old archive.
CONTROL=1 restores with the new release.
"""

import os
import shutil
from pathlib import Path

from rig import Cluster, daybook, run
from stored import THIS_BUILD, Stored, switch_to
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


class Unfilled(Archives):
    def fill(self, mib: int) -> None:
        """Nothing is trimmed here."""


def make(c: Cluster) -> tuple[Path, Path]:
    old = Unfilled(c)
    old.run("snapshot").check_returncode()
    c.kill(*c.ports)
    shutil.rmtree(c.dir)
    if CONTROL:
        switch_to(THIS_BUILD)
    words = ["--from", old.one, "--keys", old.safe, "--dir", c.dir, "--leave-log"]
    words += ["--log", f"127.0.0.1:{c.ports['log1']}", "--projection"]
    words += [f"127.0.0.1:{c.ports[name]}" for name in c.projections]
    daybook("restore", *words).check_returncode()
    return old.one, old.safe


def check() -> list[str]:
    with Stored("0.5.0", make, projections=2) as c:
        archive, safe = c.made
        done = daybook(
            "archive", "set", c.scratch / "new1", c.scratch / "new2", "--config", c.config
        )
        if "archive.key" in done.stderr:
            return []
        done.check_returncode()
        shutil.copytree(c.dir / "keys/operator", safe / "keys/operator", dirs_exist_ok=True)
        done = daybook("verify", "--data", archive, "--keys", safe)
        return [done.stderr.strip()] * (done.returncode != 0)


run(check)
