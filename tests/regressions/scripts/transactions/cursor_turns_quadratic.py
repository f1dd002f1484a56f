"""Once its transaction has moved, a cursor runs again from its first row for every 256 KiB that is fetched.

Steps: BEGIN; open a cursor over 300,000 rows that nobody writes; insert a row; another session creates an unrelated table;
insert another row; fetch to the end; COMMIT.
Expected: about the time that it takes with no CREATE TABLE, as in 0.4.0 and 0.3.0. Got: over ten times that, growing with the square of the rows.
CONTROL=1 leaves out the CREATE TABLE.
"""

import os
import time

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as other, c.connect() as db:
        other.execute(
            "CREATE TABLE archive (k INT PRIMARY KEY, s TEXT); CREATE TABLE progress (k INT)"
        )
        for first in range(0, 300_000, 100_000):
            other.execute(
                f"INSERT INTO archive SELECT g, repeat('x', 200) FROM generate_series({first + 1}, {first + 100_000}) g"
            )
        seconds = []
        for is_moved in False, os.environ.get("CONTROL") != "1":
            db.execute(
                "BEGIN; DECLARE c CURSOR FOR SELECT * FROM archive ORDER BY k; INSERT INTO progress VALUES (1)"
            )
            if is_moved:
                other.execute("CREATE TABLE unrelated (k INT)")
            db.execute("INSERT INTO progress VALUES (2)")
            start = time.monotonic()
            while db.execute("FETCH 1000 c").rowcount:
                pass
            db.execute("COMMIT")
            seconds.append(time.monotonic() - start)
        plain, moved = seconds
        return [f"reading the cursor took {moved:.1f} s, against {plain:.1f} s"] * (
            moved > 5 * plain + 1
        )


run(check)
