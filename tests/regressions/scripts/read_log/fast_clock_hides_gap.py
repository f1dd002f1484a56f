"""A projection whose clock is fast loses a `synced` read with its folder, and `readers()` shows no gap (P130). Needs cc.

Steps: the clock of proj2 is an hour ahead. A `synced` role reads there while the log is frozen, and proj2 loses its folder.
The role is made `strict`, and proj2 starts again. Expected: `readers()` lists the read, or a gap. Got: neither.
CONTROL=1 leaves the clock right.
"""

import os
import shutil
import struct
import subprocess

from rig import Cluster, run, set_mode
from shifted import SHIFTED_CLOCK


def check() -> list[str]:
    with Cluster(projections=2) as c:
        library, shift = c.scratch / "shifted_clock.so", c.scratch / "shift"
        build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
        subprocess.run(build, input=SHIFTED_CLOCK, text=True, check=True)
        shift.write_bytes(struct.pack("q", 0 if os.environ.get("CONTROL") == "1" else 3600))
        c.kill("proj2")
        shutil.rmtree(c.dir / "proj2")
        c.start("proj2", LD_PRELOAD=str(library), SHIFT_FILE=str(shift))
        c.settle()
        admin = c.connect("proj2")
        admin.execute("""CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1);
            CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO clerk""")
        set_mode(admin, "synced", "clerk")
        at = admin.info.parameter_status("daybook.position")
        clerk = c.connect("proj2", user="clerk", password="pw")
        c.pause("log1")
        assert clerk.execute(f"SELECT * FROM rx AS OF POSITION {at} WHERE id = 1").fetchall()
        c.kill("proj2", "log1")
        shutil.rmtree(c.dir / "proj2")
        c.start("log1")
        admin = c.connect(options="-c daybook.wait_limit=30s")
        set_mode(admin, "strict", "clerk")
        c.start("proj2")
        c.settle()
        readers = c.connect("proj2").execute("SELECT 1 FROM daybook.readers('rx', '1')").fetchall()
        return [] if readers else ["readers() has neither the read nor a gap"]


run(check)
