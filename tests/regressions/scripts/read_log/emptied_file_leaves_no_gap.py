"""A file of records that is cut to nothing, or whose first block reads as zeros, passes for one that held none.

Steps: a `synced` role reads a prescription 20 times while the log is away. The projection is killed. Its files of
records are cut to length 0, or get 4 KiB of zeros at their start, or are gone (as after fsck), and it starts again.
Expected: a gap. read-log.md commits one if "a file of records is damaged or unreadable".
Got: no read and no gap.

With CONTROL=1 the files are left alone.
"""

import os
import time

from rig import Cluster, run, set_mode

CONTROL = os.environ.get("CONTROL") == "1"


def case(damage: str) -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute("CREATE TABLE rx (id text PRIMARY KEY)")
        admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO clerk")
        set_mode(admin, "synced", "clerk")
        [(at,)] = admin.execute("INSERT INTO rx VALUES ('88-4410') RETURNING _position")
        clerk = c.connect(user="clerk", password="pw")
        time.sleep(1)
        c.kill("log1")
        query = f"SELECT * FROM rx AS OF POSITION {at} WHERE id = '88-4410'"
        answered = sum(len(clerk.execute(query).fetchall()) for _ in range(20))
        c.kill("proj1")
        for file in (c.dir / "proj1").glob("read-log-" + "?" * 16):
            if damage == "gone":
                file.unlink()
            elif damage == "cut to length 0":
                file.write_bytes(b"")
            elif damage == "one block of zeros":
                file.write_bytes(bytes(4096) + file.read_bytes()[4096:])
        c.start("log1", "proj1")
        c.settle()
        admin = c.connect()
        time.sleep(1)
        rows = [
            it for (it,) in admin.execute("SELECT certainty FROM daybook.readers('rx', '88-4410')")
        ]
        if "gap" in rows or rows.count("certain") >= answered:
            return []
        return [
            f"{damage}: {answered} reads were answered, {rows.count('certain')} are listed, and there is no gap"
        ]


DAMAGES = ["none"] if CONTROL else ["cut to length 0", "one block of zeros", "gone"]
run(lambda: [line for damage in DAMAGES for line in case(damage)])
