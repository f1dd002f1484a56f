"""A restore that fails early in the folder of an interrupted `up` lets the next `up` make an empty cluster.

CONTROL=1 leaves the trigger out.
"""

import os
import shutil
import subprocess

from rig import DAYBOOK, Cluster, daybook, free_base_port, run

CONTROL = os.environ.get("CONTROL") == "1"


def up(c: Cluster) -> list[str]:
    folder = c.scratch / "new"
    command = [
        DAYBOOK,
        "up",
        "--dir",
        folder,
        "--logs",
        "1",
        "--projections",
        "1",
        "--base-port",
        str(free_base_port()),
    ]
    env = {**os.environ, "DAYBOOK_MARKER_DIR": str(c.markers)}
    while not CONTROL and not (folder / "unfinished").exists():
        shutil.rmtree(folder, ignore_errors=True)
        with subprocess.Popen(command, env=env) as first:
            while first.poll() is None and not any(
                (folder / it).exists() for it in ("unfinished", "cluster.toml")
            ):
                pass
            first.kill()
    assert daybook(
        "restore", "--from", c.scratch / "mistyped", "--keys", c.dir, "--dir", folder
    ).returncode
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as second:
        line = second.stdout.readline()
        second.terminate()
    return [f"after a failed restore, up says: {line.strip()}"] * line.startswith("ready")


def check() -> list[str]:
    with Cluster() as c:
        return up(c)


run(check)
