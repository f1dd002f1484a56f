"""A lone log replica that has lost the end of its log starts anyway, and gives the same positions to other writes.

Steps: one log replica. Commit 50 rows, and stop both nodes in good order. The machine does not reboot, so the
marker still holds the synced position and its hash. Then one of these happens to the open segment:
  zeroed:     one 4 KiB page at the end of its frames reads as zeros
  cut short:  the file loses the second half of its frames
Start the replica, and a projection whose folder is empty. Write again.
Expected: it refuses to start, and names the position. crates/log/README.md: "Damage with no peer: reports the position
and file, and does not start if it is in an open segment".
Got: it starts with no warning, `status` has no advice, acknowledged rows are gone, and `AS OF POSITION` of an
acknowledged write answers with other rows. The new entries overwrite what was left of the old ones.
"""

import os
import shutil
import subprocess

import psycopg
from rig import Cluster, run

AS_OF = "SELECT count(*), min(note), max(note) FROM t AS OF POSITION {}"


def write(db: psycopg.Connection, first: int, note: str) -> None:
    for key in range(first, first + 50):
        db.execute("INSERT INTO t VALUES (%s, %s)", (key, note))


def case(name: str) -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE t (id int PRIMARY KEY, note text)")
        write(db, 0, "first")
        (position,) = db.execute("SELECT max(_position) FROM t").fetchone()
        before = db.execute(AS_OF.format(position)).fetchone()
        db.close()
        c.stop("proj1", "log1")

        segment = max((c.dir / "log1").glob("*.open"))
        salt = int(segment.stem.split("-")[1], 16).to_bytes(8, "little")
        end = segment.read_bytes().rindex(salt) + 125
        if name == "zeroed":
            with segment.open("r+b") as file:
                file.seek(end - 4096)
                file.write(bytes(4096))
        else:
            os.truncate(segment, end // 2)
        shutil.rmtree(c.dir / "proj1")

        c.start("log1", "proj1")
        try:
            c.settle(5)
        except subprocess.CalledProcessError:
            return []
        db = c.connect()
        (kept,) = db.execute("SELECT count(*) FROM t").fetchone()
        write(db, 100, "second")
        after = db.execute(AS_OF.format(position)).fetchone()
        if after == before:
            return []
        return [
            f"{name}: it serves {kept} of 50 acknowledged rows; position {position} gave {before}, and now {after}"
        ]


run(lambda: case("zeroed") + case("cut short"))
