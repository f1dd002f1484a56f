"""A file of one large part is appended beside a load that is running, and beside a feed of small files.

Expected: each of its rows once, while the others go on. CONTROL=1 has no other loads.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from rig import DAYBOOK, Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
#: One part, which takes too long for the server to make other writers wait.
ROWS = 1_000_000


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("CREATE TABLE t (n int); CREATE TABLE u (n int)")
        large, other = c.scratch / "large", c.scratch / "other"
        large.write_text("n\n" + "".join(f"{n}\n" for n in range(ROWS)))
        other.write_text("n\n" + "-1\n" * (1 if CONTROL else ROWS))
        load = ["import", "--url", c.url, "--table"]
        whole = ["--part-rows", ROWS, large]

        with subprocess.Popen([DAYBOOK, *load, "t", "--part-rows", "10", other]) as running:
            wait_for("a part", lambda: db.execute("SELECT 1 FROM t LIMIT 1").fetchall())
            beside = daybook(*load, "t", "--append", "t", "--again", "t", *whole)
            running.kill()

        fed = pool.submit(daybook, *load, "u", "--append", "u", *whole)
        for n in count(1):
            if CONTROL or fed.done():
                break
            other.write_text(f"n\n{-n}\n")
            daybook(*load, "u", "--append", n, "--again", "feed", other).check_returncode()

        for table, done in (("t", beside), ("u", fed.result())):
            [found] = db.execute(f"SELECT count(*), count(DISTINCT n) FROM {table} WHERE n >= 0")
            if done.returncode or found != (ROWS, ROWS):
                wrong.append(f"{table}: {found} after {done.stderr!r}")
    return wrong


run(check)
