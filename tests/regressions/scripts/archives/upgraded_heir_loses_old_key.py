"""The disaster steps still overwrite the old archive's only key, if 0.5.0 did the restore (W177; docs/disaster.md, step 5).

Needs DAYBOOK_FIFTH, the binary of 0.5.0.
Steps: 0.5.0 archives, loses the site, and restores with `--leave-log`. Upgrade. Follow step 5: set two new archives, and copy the keys off the site.
Expected: "The new keys open the old archive too", or a warning from `archive set`.
Got: no warning, and the off-site keys no longer open the old archive.
CONTROL=1 restores with the new release.
"""

import os
import shutil

import rig
from rig import Cluster, daybook, run
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"
NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_FIFTH"]


def check() -> list[str]:
    rig.DAYBOOK = OLD
    with Cluster(projections=2) as c:
        old = Archives(c)
        old.run("snapshot").check_returncode()
        c.kill(*c.ports)
        shutil.rmtree(c.dir)
        rig.DAYBOOK = NEW if CONTROL else OLD
        words = ["--from", old.one, "--keys", old.safe, "--dir", c.dir, "--leave-log"]
        words += ["--log", f"127.0.0.1:{c.ports['log1']}", "--projection"]
        words += [f"127.0.0.1:{c.ports[name]}" for name in c.projections]
        daybook("restore", *words).check_returncode()
        rig.DAYBOOK = NEW
        c.start(*c.ports)
        c.settle()
        done = old.run("set", c.scratch / "new1", c.scratch / "new2")
        if "archive.key" in done.stderr:
            return []
        done.check_returncode()
        shutil.copytree(c.dir / "keys/operator", old.safe / "keys/operator", dirs_exist_ok=True)
        done = daybook("verify", "--data", old.one, "--keys", old.safe)
        return [done.stderr.strip()] * (done.returncode != 0)


run(check)
