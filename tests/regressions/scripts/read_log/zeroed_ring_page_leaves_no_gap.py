"""Strict reads vanish with no gap, when a page at the end of most witnesses' frames comes back as zeros (P130, P156).

Steps: those of `lost_ring_file_leaves_no_gap`, after some hundred reads. No file is removed. The 4 KiB page that holds the last frames is zeroed.
A ring's unused bytes are 0xff, so no torn write leaves that.
Expected: `readers()` lists the read, or a gap. Got: neither. CONTROL=1 zeroes the file's first page too.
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
        for n in range(300):
            reader.execute(f"SELECT * FROM rx WHERE id = '{n}'")
        c.pause(*set(c.logs) - set(most))
        time.sleep(1)
        assert reader.execute("SELECT * FROM rx WHERE id = '88-4410'").fetchall()
        c.kill(*c.ports)
        for marker in c.markers.iterdir():
            shutil.rmtree(marker)
        shutil.rmtree(c.dir / "proj1")
        for name in most:
            for file in (c.dir / name).glob("witness-?"):
                if (at := file.read_bytes().find(b"88-4410")) > 0:
                    print("zeroed:", name, file.name, "page", at // 4096)
                    with file.open("r+b") as out:
                        for page in [at // 4096] + [0] * CONTROL:
                            os.pwrite(out.fileno(), bytes(4096), page * 4096)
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
