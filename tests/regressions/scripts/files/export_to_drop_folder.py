"""`export` fails in a drop folder, which may be written and not listed, though it has written the file.

The command runs without the capabilities that let root pass over permissions. CONTROL=1 leaves the folder open.
"""

import os
import subprocess

from rig import DAYBOOK, Cluster, run

PLAIN = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"] if os.getuid() == 0 else []


def check() -> list[str]:
    with Cluster() as c:
        (drop := c.scratch / "drop").mkdir(0o755 if os.environ.get("CONTROL") == "1" else 0o333)
        command = [*PLAIN, DAYBOOK, "export", "--config", c.config, "--output", drop / "out.csv"]
        done = subprocess.run([*command, "SELECT 77"], capture_output=True, text=True, check=False)
        drop.chmod(0o755)
        return (
            [done.stderr] if done.returncode or "77" not in (drop / "out.csv").read_text() else []
        )


run(check)
