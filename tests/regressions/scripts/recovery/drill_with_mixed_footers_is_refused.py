"""On 0.3.0, A is backed up and restored as B, which seals segments. Both are upgraded, and B seals one more, so its log
has footers of both builds. A's bundle is unpacked over B's folder, and A's replica starts on it after a reboot.
Expected (crates/log/README.md): it stops, and says whose log that is. CONTROL=1 uses the new build throughout.
"""

import os
import shutil
import subprocess

import rig
from rig import Cluster, daybook, run, wait_for

NEW = rig.DAYBOOK
OLD = NEW if os.environ.get("CONTROL") == "1" else os.environ["DAYBOOK_THIRD"]
PATIENT = "-c daybook.wait_limit=60s"


def seal_a_write(c: Cluster) -> None:
    """The running build has then written the newest footer."""
    with c.connect(options=PATIENT) as db:
        db.execute("INSERT INTO t VALUES ('of the drill')")
        written = int(db.info.parameter_status("daybook.position") or "")

        def is_sealed() -> bool:
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(200_000)])
            sealed = (c.dir / "log1").glob("*.sealed")
            return any(int(it.stem.split("-")[1]) >= written for it in sealed)

        wait_for("that write to be sealed", is_sealed, 120)


def upgrade(c: Cluster) -> None:
    c.stop("proj1", "log1")
    rig.DAYBOOK = NEW
    c.start("log1", "proj1")
    c.settle()


def check() -> list[str]:
    rig.DAYBOOK = OLD
    with Cluster() as a:
        db, backup = a.connect(options=PATIENT), a.scratch / "backup"
        db.execute("CREATE TABLE t (note text); CREATE TABLE scans (image bytea)")
        daybook("backup", "--config", a.config, "--to", backup).check_returncode()
        db.execute("INSERT INTO t VALUES ('ours')")

        def restore(b: Cluster) -> None:
            shutil.rmtree(b.dir)
            log, projection = (f"127.0.0.1:{b.ports[it]}" for it in ("log1", "proj1"))
            where = ["--dir", b.dir, "--log", log, "--projection", projection]
            daybook("restore", "--from", backup, "--keys", a.dir, *where).check_returncode()
            b.url = (b.dir / "admin.url").read_text().strip()

        with Cluster(before_start=restore) as b:
            seal_a_write(b)
            upgrade(b)
            seal_a_write(b)
            upgrade(a)
            b.stop("proj1", "log1")
            a.stop("proj1", "log1")
            for folder in a.dir / "log1", a.dir / "proj1", *a.markers.iterdir():
                shutil.rmtree(folder)
            shutil.copytree(b.dir / "log1", a.dir / "log1")
        subprocess.run(["tar", "-xzf", a.dir / "bundles/log1.tar.gz", "-C", a.dir], check=True)
        a.start("log1", "proj1")
        wait_for(
            "its start", lambda: not a.alive("log1") or a.status()["proj1"]["state"] == "serving"
        )
        if a.alive("log1"):
            return [f"A serves {a.connect().execute('SELECT note FROM t').fetchall()}"]
        said = a.output("log1").read_text()
        return [f"it stopped for another reason: {said[-300:]}"] * (
            "another cluster's log" not in said
        )


run(check)
