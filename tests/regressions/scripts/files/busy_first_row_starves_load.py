"""A client keeps updating the first row of a table while a file of two large parts is loaded into it.

Expected: every row is loaded, since the load neither reads nor writes that row again. CONTROL=1 updates none.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from loading import load
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
#: Two parts, each of which takes too long for the server to make other writers wait.
ROWS = 1_000_000


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("CREATE TABLE t (n int PRIMARY KEY, v int)")
        text = "n,v\n" + "".join(f"{n},0\n" for n in range(ROWS))
        loading = pool.submit(load, c, text, "--table", "t", "--part-rows", ROWS // 2)
        while not (CONTROL or loading.done()):
            db.execute("UPDATE t SET v = v + 1 WHERE n = 0")
        done = loading.result()
        [(found,)] = db.execute("SELECT count(*) FROM t")
    return [f"{found} rows after {done.stderr!r}"] * ((done.returncode, found) != (0, ROWS))


run(check)
