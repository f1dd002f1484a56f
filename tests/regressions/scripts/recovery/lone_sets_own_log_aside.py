"""One stray sealed segment makes a lone replica set its own newest segment aside, and then go on without it.

Steps: one log replica. Stop it, and reboot (its marker goes). One sealed segment of another, longer cluster is copied
into its folder. It starts, and never serves. The operator stops it, deletes the stray file, and starts it again
after another reboot, since the marker now holds the stray file's position.
Expected (crates/log/README.md): the stray file is set aside, or the replica stops; and a lone one that has lost entries does not start.
Got: the first start renames the replica's OWN open segment to `.aside`. The second serves without those acknowledged
writes, and gives their positions to others. CONTROL=1 copies no file.
"""

import contextlib
import os
import shutil
import time

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def load(c: Cluster, small: int, large: int) -> None:
    with c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, note text); CREATE TABLE scans (v text)")
        for _ in range(small):
            db.execute("INSERT INTO scans VALUES ('')")
        for _ in range(large):
            db.execute("INSERT INTO scans VALUES (%s)", (os.urandom(400_000).hex(),))
            time.sleep(0.05)


def check() -> list[str]:
    with Cluster() as c:
        with Cluster() as other:
            load(other, 200, 30)
            wait_for("sealing", lambda: len(list((other.dir / "log1").glob("*.sealed"))) >= 2)
            stray = max((other.dir / "log1").glob("*.sealed"))
            shutil.copy(stray, c.scratch)
        load(c, 0, 4)
        folder = c.dir / "log1"
        db = c.connect()
        db.execute("INSERT INTO rx VALUES (1, 'acknowledged')")
        as_of = f"SELECT note FROM rx AS OF POSITION {db.info.parameter_status('daybook.position')}".encode()
        wait_for("sealing", lambda: len(list(folder.glob("*.open"))) == 1)
        c.stop("proj1", "log1")
        shutil.rmtree(next(c.markers.iterdir()))
        if not CONTROL:
            shutil.copy(c.scratch / stray.name, folder)
        c.start("log1")
        time.sleep(1.5)
        print(sorted(os.listdir(folder)), daybook("status", "--config", c.config).stdout)
        c.kill("log1")
        (folder / stray.name).unlink(missing_ok=True)
        shutil.rmtree(next(c.markers.iterdir()))
        shutil.rmtree(c.dir / "proj1")
        c.start("log1", "proj1")
        with contextlib.suppress(TimeoutError):
            wait_for("proj1", lambda: c.status()["proj1"]["state"] == "serving", 5)
            db = c.connect()
            for key in range(10, 30):
                db.execute("INSERT INTO rx VALUES (%s, 'later')", (key,))
            rows = db.execute(as_of).fetchall()
            return (
                []
                if rows == [("acknowledged",)]
                else [f"it serves, and the acknowledged position gives {rows}"]
            )
        print(c.output("log1").read_text()[-600:])
        return []


run(check)
