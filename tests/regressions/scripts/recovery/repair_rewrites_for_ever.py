"""A lone log replica with one damaged byte rewrites that segment without end.

Steps: one log replica. Write 30 MB, so that segments are sealed. Stop it, flip a byte near the end of the largest sealed
segment's entries, start it, and read the log so that the damage is found. Count what the idle replica writes in 10 s.
CONTROL=1 flips nothing.
Expected: it reports the damage and waits for a peer (crates/log/README.md: "Damage with no peer: reports the position and file").
Got: it copies the segment up to the damage, finds no peer, and starts again, for as long as it runs.
"""

import contextlib
import os
import time
from pathlib import Path

import psycopg
from rig import Cluster, run, wait_for


def check() -> list[str]:
    with Cluster() as c:
        with c.connect() as db:
            db.execute("CREATE TABLE t (body bytea)")
            for _ in range(300):
                db.execute("INSERT INTO t VALUES (%b)", [os.urandom(100_000)])
                time.sleep(0.01)
        folder = c.dir / "log1"
        wait_for("sealing", lambda: len(list(folder.glob("*.open"))) == 1)
        c.stop("log1")
        file = max(folder.glob("*.sealed"), key=lambda file: file.stat().st_size)
        data = bytearray(file.read_bytes())
        if os.environ.get("CONTROL") != "1":
            data[len(data) * 9 // 10] ^= 1
            file.write_bytes(data)
        c.start("log1")
        c.settle()
        with contextlib.suppress(psycopg.Error), c.connect() as db:
            db.execute("SELECT count(hash) FROM daybook.log")

        def written() -> int:
            lines = Path(f"/proc/{c.processes['log1'].pid}/io").read_text().splitlines()
            return (
                next(int(line.split()[1]) for line in lines if line.startswith("wchar"))
                // 1_000_000
            )

        time.sleep(2)
        before = written()
        time.sleep(10)
        grown, size = written() - before, len(data) // 1_000_000
        return (
            [f"idle, it wrote {grown} MB in 10 s, for a segment of {size} MB"]
            if grown > 3 * size
            else []
        )


run(check)
