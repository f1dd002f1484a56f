"""`backup` exits with 0 beside an older part that has decayed, with its time of modification unchanged (P93).

Steps: back up four parts of over 32 MiB, flip one bit in the second as a failing disk would, write a row, and back up again.
Expected: no run exits with 0 unless `restore` works. Got: runs succeed until that part's turn comes. CONTROL=1 flips nothing.
"""

import os

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        folder = c.scratch / "backup"
        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
        for key in range(140):
            db.execute("INSERT INTO t VALUES (%s, %b)", (key, os.urandom(1 << 20)))
        daybook("backup", "--config", c.config, "--to", folder).check_returncode()
        part = sorted(folder.glob("part-*"))[1]
        if os.environ.get("CONTROL") != "1":
            data, before = bytearray(part.read_bytes()), part.stat()
            data[len(data) // 2] ^= 1
            part.write_bytes(data)
            os.utime(part, ns=(before.st_atime_ns, before.st_mtime_ns))
        db.execute("INSERT INTO t VALUES (-1, NULL)")
        if all(
            daybook("backup", "--config", c.config, "--to", folder).returncode for _ in range(20)
        ):
            return []
        layout = ["--dir", c.scratch / "new", "--logs", 1, "--projections", 1]
        restore = daybook("restore", "--from", folder, "--keys", c.dir, *layout)
        return [f"backup exited with 0, and restore says: {restore.stderr.strip()}"] * bool(
            restore.returncode
        )


run(check)
