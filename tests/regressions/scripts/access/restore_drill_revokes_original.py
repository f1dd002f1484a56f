"""A restored cluster is tried on the machines of the stopped original, and then the original's bundles and data are put back.
Expected: the original serves again, since none of its keys was ever revoked in it. CONTROL=1 never starts the restored cluster.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c:
        machine, restored, backup = (c.scratch / it for it in ("machine", "restored", "backup"))
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id int); INSERT INTO rx VALUES (1)")
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        c.stop("proj1", "log1")
        layout = ["--log", f"127.0.0.1:{c.ports['log1']}"]
        layout += ["--projection", f"127.0.0.1:{c.ports['proj1']}"]
        source = ["--from", backup, "--keys", c.dir, "--dir", restored]
        daybook("restore", *source, *layout).check_returncode()
        machine.mkdir()

        def install(operator: Path) -> None:
            [bundle] = (operator / "bundles").glob("proj1*")
            subprocess.run(["tar", "-xf", bundle, "-C", machine], check=True)

        def start(operator: Path) -> None:
            c.config = machine / "cluster.toml"
            c.start("proj1")
            c.config = operator / "cluster.toml"
            c.start("log1")

        install(restored)
        if os.environ.get("CONTROL") != "1":
            start(restored)
            c.settle()
            c.stop("proj1", "log1")
        install(c.dir)
        shutil.rmtree(machine / "proj1")
        (c.dir / "proj1").rename(machine / "proj1")
        start(c.dir)
        time.sleep(3)
        if not c.alive("proj1"):
            return [f"the original's proj1 ends: {c.output('proj1').read_text().splitlines()[-1]}"]
        c.settle()
        return []


run(check)
