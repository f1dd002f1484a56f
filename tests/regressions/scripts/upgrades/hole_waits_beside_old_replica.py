"""While one log replica runs 0.6.0, an upgraded one with a hole below the floor stays out. Needs $DAYBOOK_SIXTH.

Promises: P153, P69. Steps: those of hole_below_floor_needs_archive.py, but log1 still runs 0.6.0.
Expected: log3 takes the leader's floor. Got: it waits. CONTROL=1 upgrades log1 too.
"""

import os
import time

import psycopg
import rig
from rig import Cluster, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_SIXTH"]
rig.DAYBOOK = OLD


class Mixed(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            rig.DAYBOOK = OLD if name == "log1" and not CONTROL else NEW
            super().start(name, **env)
        rig.DAYBOOK = NEW


def check() -> list[str]:
    with Mixed(logs=3) as c:
        archives = Archives(c)
        archives.trim()
        last = c.status()["log3"]["last_position"]
        c.stop("log3")
        archives.fill(20)
        wait_for(
            "floors",
            lambda: all(c.status()[n]["trim"]["floor_position"] > last + 5 for n in c.logs[:2]),
        )
        if True:
            with max((c.dir / "log3").glob("*.open")).open("r+b") as file:
                byte = os.pread(file.fileno(), 1, 130)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 1]), 130)
        for folder in archives.one, archives.two:
            folder.rename(folder.with_suffix(".away"))
        # So that the old entries have left their memory.
        c.stop("log1", "log2")
        c.start(*c.logs)
        try:
            wait_for("log3", lambda: c.status()["log3"]["state"] == "serving", 15)
            return []
        except TimeoutError:
            node = c.status()["log3"]
            wrong = [f"after 15 s log3 is {node['state']}: {node['problem']}"]
        db = c.connect()
        c.stop("log2")
        time.sleep(1)
        try:
            db.execute("INSERT INTO filler VALUES (gen_random_uuid(), '')")
        except psycopg.Error as error:
            wrong.append(f"with log1 and log3 running, a write gets {error.sqlstate}")
        return wrong


run(check)
