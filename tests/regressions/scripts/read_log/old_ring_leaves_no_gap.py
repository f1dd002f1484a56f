"""A strict read vanishes with no gap, if a power cut also leaves the ring as it was before that read (P130, P156).

Steps: a strict read is answered. Every node is killed at once and loses its marker, and the projection's folder is lost.
The lone log replica gets back a copy of its ring from just before the read.
Expected: `readers()` lists the read, or a gap. Got: neither. CONTROL=1 keeps the ring.
"""

import os
import shutil
import time

from rig import Cluster, run


def is_lost() -> bool:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1)")
        db.execute("SELECT * FROM rx WHERE id = 2")
        time.sleep(1)
        old = {file: file.read_bytes() for file in (c.dir / "log1").glob("witness-?")}
        assert db.execute("SELECT * FROM rx WHERE id = 1").fetchall()
        c.kill(*c.ports)
        for folder in [*c.markers.iterdir(), c.dir / "proj1"]:
            shutil.rmtree(folder, ignore_errors=True)
        for file in old if os.environ.get("CONTROL") != "1" else []:
            file.write_bytes(old[file])
        c.start(*c.ports)
        c.settle()
        return not c.connect().execute("SELECT 1 FROM daybook.readers('rx', '1')").fetchall()


# On a busy machine the record may commit before the kill.
run(lambda: ["readers() has neither the read nor a gap"] * any(is_lost() for _ in range(8)))
