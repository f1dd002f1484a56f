"""A strict read vanishes with no gap, when the witnesses lose the newer of their two files in a power cut.

Promise: P130 and P156, and crates/witness/README.md: if most rings are damaged, the stream is sealed with a gap,
which `readers()` shows.
Steps: the log replicas have been restarted once, so both files of each ring have frames. A strict read is answered,
and every node is killed at once and loses its marker. The projection's folder is lost. Most log replicas
(the lone one, then two of three and the third behind) lack the newer `witness-N`.
CONTROL=1 removes both files of those rings.
Expected: `readers()` lists the read, or a gap.
Got: neither. The older file passes for the whole ring.
"""

import os
import shutil
import time

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check_with(logs: int) -> list[str]:
    with Cluster(logs=logs) as c:
        with c.connect() as admin:
            admin.execute(
                "CREATE TABLE rx (id TEXT PRIMARY KEY); INSERT INTO rx VALUES ('88-4410')"
            )
        for name in c.logs:
            c.stop(name)
            c.start(name)
            c.settle()
        leader = c.leader()
        most = sorted(c.logs, key=lambda name: name != leader)[: logs // 2 + 1]
        reader = c.connect()
        reader.execute("SELECT * FROM rx WHERE id = 'another'")
        c.pause(*set(c.logs) - set(most))
        time.sleep(1)
        assert reader.execute("SELECT * FROM rx WHERE id = '88-4410'").fetchall()
        c.kill(*c.ports)
        for marker in c.markers.iterdir():
            shutil.rmtree(marker)
        shutil.rmtree(c.dir / "proj1")
        for name in most:
            for file in (c.dir / name).glob("witness-?"):
                if CONTROL or b"88-4410" in file.read_bytes():
                    print("lost:", name, file.name)
                    file.unlink()
        c.start(*c.ports)
        c.settle()
        with c.connect() as admin:
            got = admin.execute("SELECT certainty FROM daybook.readers('rx', '88-4410')").fetchall()
            gaps = "SELECT DISTINCT statement FROM daybook.reads WHERE kind = 'gap'"
            print(got, admin.execute(gaps).fetchall())
        return (
            [] if got else [f"with {logs} log replicas, readers() has neither the read nor a gap"]
        )


run(lambda: check_with(1) + check_with(3))
