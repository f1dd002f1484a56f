"""`readers()` shows a gap once the witnesses lose their files, though their projection ran on and lost nothing (P156).

Steps: a strict read is answered. The log replica is killed, loses its ring, and starts again. Another read follows.
Expected: both reads, and no gap. Got: a gap too. CONTROL=1 keeps the ring.
"""

import os
import time

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
        db.execute("SELECT * FROM rx WHERE id = 1")
        c.kill("log1")
        for file in (c.dir / "log1").glob("witness-?"):
            if os.environ.get("CONTROL") != "1":
                file.unlink()
        c.start("log1")
        c.settle()
        c.connect().execute("SELECT * FROM rx WHERE id = 1")
        time.sleep(1)
        got = c.connect().execute("SELECT certainty FROM daybook.readers('rx', '1')").fetchall()
        return [f"readers() gives {got}"] * (got != [("certain",)] * 2)


run(check)
