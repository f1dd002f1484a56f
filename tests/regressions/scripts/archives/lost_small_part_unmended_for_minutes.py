"""After one large write, a lost small part is not mended for up to five minutes, and no restore gets past it.

Promise: archive.md: the archive is about a second behind, and "A lost or decayed file is mended".
Steps: three projections. One row of 10 MB is written, and then a small row every 0.2 s throughout.
15 s later, one small part disappears from `recent/`. Wait 60 s, lose the site, and restore.
Expected: it is mended within seconds, and the restore works.
Got: the restore fails. `archive status` does see the hole, but the uploader goes on past it.
CONTROL=1 leaves out the large row.
"""

import os
import threading
import time

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster(projections=int(os.environ.get("PROJECTIONS", "3"))) as c, c.connect() as db:
        archive, stop = c.scratch / "archive", threading.Event()
        db.execute("CREATE TABLE t (b BYTEA)")
        daybook("archive", "set", "--config", c.config, archive).check_returncode()

        def trickle() -> None:
            with c.connect() as own:
                while not stop.wait(0.2):
                    own.execute("INSERT INTO t VALUES ('x')")

        writer = threading.Thread(target=trickle, daemon=True)
        writer.start()
        time.sleep(3)
        if os.environ.get("CONTROL") != "1":
            db.execute("INSERT INTO t VALUES (%b)", (os.urandom(10 << 20),))
        time.sleep(15)
        lost = sorted(archive.glob("recent/0*"))[-3]
        lost.unlink()
        time.sleep(int(os.environ.get("WATCH_SECONDS", "60")))
        print(daybook("archive", "status", "--config", c.config).stdout)
        stop.set()
        writer.join()
        c.kill(*c.ports)
        done = daybook(
            *("restore", "--from", archive, "--keys", c.dir, "--dir", c.scratch / "new"),
            *("--logs", 1, "--projections", 1, "--base-port", c.base_port + 10),
        )
        return [f"restore: {done.stderr.strip()}"] * bool(done.returncode)


run(check)
