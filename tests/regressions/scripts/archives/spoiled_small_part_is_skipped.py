"""A spoiled small part of over 32 KiB is passed over at each reread, so no restore works until the five-minute join.

Promise: archive.md: "A lost or decayed file is mended from its parity, another archive or the log".
Steps: one projection archives to a folder. Rows of 60 kB make 12 small parts. The sixth is zeroed, at its old length.
Wait up to 60 s, lose the site, and restore.
Expected: it is mended, as on the build before and 0.5.0, and the restore works. Got: the restore fails.
CONTROL=1 writes rows of 6 kB. TRICKLE=1 PROJECTIONS=3 goes on writing, and then most runs fail.
"""

import contextlib
import os
import threading
import time

from rig import Cluster, daybook, run, wait_for

ROW_BYTES = 6_000 if os.environ.get("CONTROL") == "1" else 60_000


def check() -> list[str]:
    with Cluster(projections=int(os.environ.get("PROJECTIONS", "1"))) as c, c.connect() as db:
        archive, stop = c.scratch / "archive", threading.Event()
        db.execute("CREATE TABLE t (b BYTEA)")
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        time.sleep(3)

        def parts() -> list:
            return sorted(archive.glob("recent/0*"))

        def write() -> None:
            db.execute("INSERT INTO t VALUES (%b)", (os.urandom(ROW_BYTES),))

        def trickle() -> None:
            while os.environ.get("TRICKLE") and not stop.wait(0.9):
                write()

        while (count := len(parts())) < 12:
            write()
            wait_for("a small part", lambda: len(parts()) > count)
        writer = threading.Thread(target=trickle, daemon=True)
        writer.start()
        time.sleep(5)
        spoiled = parts()[5]
        with spoiled.open("r+b") as file:
            file.write(bytes(spoiled.stat().st_size))
        with contextlib.suppress(TimeoutError):
            wait_for("the part to be joined", lambda: not spoiled.exists())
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
