"""A `verify` that is long at a live archive's log finds its snapshot deleted, and checks none.

A pause stands in for a large log, while two more snapshots come.
Expected (docs/snapshots.md): it reads the newest snapshot. With CONTROL=1 it is not paused.
"""

import os
import signal
import subprocess

from rig import DAYBOOK, Cluster, daybook, run, wait_for


def check() -> list[str]:
    with Cluster(projections=2) as c:
        db, archive = c.connect(), c.scratch / "archive"
        db.execute("CREATE TABLE scans (image bytea)")
        for _ in range(60):
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(1 << 20)])
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        daybook("archive", "snapshot", "--config", c.config).check_returncode()
        (manifest,) = archive.glob("snapshots/*")
        command = [DAYBOOK, "verify", "--data", str(archive), "--keys", str(c.dir)]
        verify = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        assert verify.stdout and verify.stdout.readline().startswith("backup of")
        if os.environ.get("CONTROL") != "1":
            verify.send_signal(signal.SIGSTOP)
            try:
                for _ in range(2):
                    daybook("archive", "snapshot", "--config", c.config).check_returncode()
                wait_for("the first to be deleted", lambda: not manifest.exists(), 120)
            finally:
                verify.send_signal(signal.SIGCONT)
        said = verify.stdout.read()
        is_checked = verify.wait() == 0 and "snapshot of position" in said
        return [] if is_checked else [f"exit {verify.returncode}, after {said!r}"]


run(check)
