"""A rolled-back cluster adds its snapshot to the old archive once `head` is lost, and `status` stops telling of the rollback.

Promises: P160 ("Nothing is added or deleted in ... one that has entries which the log lacks"), and docs/archive.md.
Steps: the cluster's disks are put back by 600 writes. It refuses the archive, as it should. `head` is lost, and a snapshot is asked for.
Expected: nothing is added, and the advice stays. Got: a manifest and pieces of the other history, and only "lags".
CONTROL=1 leaves `head` alone.
"""

import json
import os
import shutil
import subprocess
import time

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check():
    with Cluster(logs=3, projections=2) as c:
        archive, copy = (c.scratch / it for it in ("archive", "copy"))

        def status():
            return json.loads(daybook("archive", "status", "--config", c.config, "--json").stdout)

        def write(rows, note):
            with c.connect() as db:
                db.execute("CREATE TABLE IF NOT EXISTS t (note text)")
                for _ in range(rows):
                    db.execute("INSERT INTO t VALUES (%s)", [note])
                return int(db.info.parameter_status("daybook.position"))

        def snapshot():
            return daybook("archive", "snapshot", "--config", c.config, timeout=25)

        def files():
            return {
                str(it.relative_to(archive)): it.read_bytes()
                for it in archive.glob("*/**/*")
                if it.is_file()
            }

        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        early = write(1, "early")
        snapshot().check_returncode()
        wait_for("the archive", lambda: status()["archived_position"] >= early)
        c.pause(*c.ports)
        shutil.copytree(c.dir, copy)
        c.resume(*c.ports)
        for _ in range(2):
            later = write(150, "later")
            snapshot().check_returncode()
        later = write(300, "later")
        wait_for("the archive", lambda: status()["archived_position"] >= later)
        c.stop(*c.ports)
        before = files()
        shutil.rmtree(c.dir)
        copy.rename(c.dir)
        shutil.rmtree(c.markers)
        c.markers.mkdir(0o700)
        c.start(*c.ports)
        c.settle()
        write(400, "after the rollback")
        print(wait_for("the refusal", lambda: status()["advice"])[0]["wrong"])
        if not CONTROL:
            (archive / "head").unlink()
        time.sleep(6)
        for _ in range(3):
            write(5, "after the rollback")
            try:
                done = snapshot()
                print(done.returncode, done.stdout, done.stderr)
            except subprocess.TimeoutExpired:
                print("archive snapshot still waits")
                break
            time.sleep(8)
        advice = " ".join(it["wrong"] for it in status()["advice"])
        c.kill(*c.ports)
        after = files()
        gone = sorted(it for it in before if after.get(it) != before[it])
        added = sorted(after.keys() - before.keys())
        return (
            [f"deleted or changed: {gone}"] * bool(gone)
            + [f"{len(added)} files were added, such as {added[:1]}"] * bool(added)
            + [f"the advice is only: {advice}"]
            * ("rolled back" not in advice and "different histories" not in advice)
        )


run(check)
