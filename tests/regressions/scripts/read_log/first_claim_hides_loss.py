"""Records that 0.3.0 left uncommitted are lost with no gap, even where the new build sees the damage or promises a gap.

Steps, on 0.3.0: 20 reads are answered on proj2 while the log is away, and all nodes end. Then upgrade, with one bit
flipped in proj2's files of records, or with its folder lost, or remove proj2 while it is down.
Expected: the reads or a gap. `member remove` even prints "daybook.reads will show a gap". Got: neither.

With CONTROL=1 the new build answers the reads, and each case has its gap.
"""

import os
import shutil
import time

from rig import Cluster, daybook, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"


def make(c: Cluster) -> None:
    admin = c.connect()
    admin.execute("CREATE TABLE rx (id text PRIMARY KEY)")
    [(at,)] = admin.execute("INSERT INTO rx VALUES ('a') RETURNING _position")
    reader = c.officer("synced", "proj2")
    time.sleep(1)
    c.kill("log1")
    for _ in range(20):
        reader.execute(f"SELECT * FROM rx AS OF POSITION {at} WHERE id = 'a'")
    c.kill("proj1", "proj2")


def case(loss: str) -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.3.0", make, projections=2, starts=False) as c:
        if loss == "a flipped bit":
            for file in (c.dir / "proj2").glob("read-log-" + "?" * 16):
                data = bytearray(file.read_bytes())
                data[20] ^= 1
                file.write_bytes(data)
        elif loss == "a lost folder":
            shutil.rmtree(c.dir / "proj2")
        c.start("log1", "proj1")
        if loss == "member remove":
            time.sleep(2)
            daybook("member", "remove", "proj2", "--config", c.config).check_returncode()
        else:
            c.start("proj2")
        c.settle()
        time.sleep(1)
        rows = [
            it for (it,) in c.connect().execute("SELECT certainty FROM daybook.readers('rx', 'a')")
        ]
        return (
            []
            if "gap" in rows or len(rows) >= 20
            else [f"{loss}: {len(rows)} of 20 reads are listed, and no gap"]
        )


run(
    lambda: [
        line for loss in ("a flipped bit", "a lost folder", "member remove") for line in case(loss)
    ]
)
