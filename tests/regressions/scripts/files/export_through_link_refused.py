"""`export` fails through a link to a file that may be written, in a folder that may not. 0.3.0 wrote it.

The command runs without the capabilities that let root pass over permissions. CONTROL=1 leaves the folder open.
"""

import os
import subprocess

from rig import DAYBOOK, Cluster, run

PLAIN = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"] if os.getuid() == 0 else []


def check() -> list[str]:
    with Cluster() as c:
        shared, link = c.scratch / "shared", c.scratch / "link.csv"
        shared.mkdir()
        (shared / "out.csv").write_text("old")
        link.symlink_to(shared / "out.csv")
        if os.environ.get("CONTROL") != "1":
            shared.chmod(0o555)
        command = [*PLAIN, DAYBOOK, "export", "--config", c.config, "--output", link, "SELECT 77"]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        shared.chmod(0o755)
        return [done.stderr] if done.returncode or "77" not in link.read_text() else []


run(check)
