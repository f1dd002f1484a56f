"""After a power cut, one bad byte on a lagging replica keeps a trimmed cluster down for as long as no archive answers.

Promise: P70, writes go on after a reboot of all five once all run. P152, writes and queries of tables go on while no
archive answers. P3, four replicas are whole. P153, P69.
Steps: log5 stops. The others trim past the end of its log. One byte early in its open segment goes bad. Every machine
reboots, and the archives' mounts do not come back. All five replicas start. CONTROL=1 leaves the byte alone.
Expected: the cluster serves, as in the control. The damaged file is wholly below the others' floors.
Got: log5 waits for the archives or a leader, and the others wait for its vote. No login succeeds.
"""

import os
import shutil
import time

import psycopg
from rig import Cluster, daybook, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(logs=5) as c:
        archives = Archives(c)
        archives.trim()
        last = c.status()["log5"]["last_position"]
        c.stop("log5")
        archives.fill(20)
        wait_for(
            "floors",
            lambda: all(c.status()[n]["trim"]["floor_position"] > last + 5 for n in c.logs[:4]),
        )
        c.kill(*c.processes)
        shutil.rmtree(c.markers)
        c.markers.mkdir(0o700)
        if not CONTROL:
            with max((c.dir / "log5").glob("*.open")).open("r+b") as file:
                byte = os.pread(file.fileno(), 1, 130)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 1]), 130)
        for folder in archives.one, archives.two:
            folder.rename(folder.with_suffix(".away"))
        c.start(*c.ports)

        def writes() -> bool:
            try:
                with c.connect(connect_timeout="3") as db:
                    db.execute("INSERT INTO filler VALUES (gen_random_uuid(), '')")
            except psycopg.Error:
                return False
            return True

        try:
            wait_for("a write", writes, 30)
            return []
        except TimeoutError:
            print(daybook("status", "--config", c.config).stdout)
        for folder in archives.one, archives.two:
            folder.with_suffix(".away").rename(folder)
        began = time.monotonic()
        wait_for("a write", writes, 30)
        took = time.monotonic() - began
        return [
            f"all five ran, and nothing was served for 30 s, until {took:.1f} s after the archives"
        ]


run(check)
