"""`up --base-port` starts a copy of a running cluster's folder, whose backup then passes for the original's.

Steps: copy the folder, run `up --base-port` on it, write to the copy, and back both up to one place.
Expected: `up` refuses (commands.md). Got: ready, and the original can no longer add to its backup.

CONTROL=1 leaves out --base-port.
"""

import os
import shutil
import subprocess

import rig
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong: list[str] = []
    with Cluster() as c:
        copy, saved = c.scratch / "copy", c.scratch / "backup"
        shutil.copytree(c.dir, copy)
        ports = [] if CONTROL else ["--base-port", str(rig.free_base_port())]
        command = [rig.DAYBOOK, "up", "--dir", str(copy), *ports]
        env = {**os.environ, "DAYBOOK_MARKER_DIR": str(c.markers)}
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=env) as up:
            try:
                assert up.stdout
                if any(line.startswith("ready") for line in up.stdout):
                    rig.daybook(
                        "sql", "--config", copy, "CREATE TABLE trial (n INT)"
                    ).check_returncode()
                    rig.daybook("backup", "--config", copy, "--to", saved).check_returncode()
                    said = rig.daybook("backup", "--config", c.config, "--to", saved).stderr.strip()
                    wrong.append(f"the copy runs; the original's backup then says {said!r}")
            finally:
                up.terminate()
    return wrong


run(check)
