"""While one archive is down, an auditor's old proof stops the other archive and every new checkpoint.

Promise (P148, P229, docs/trimming.md): one archive's outage stops no other, the loss of the site loses a few seconds,
old entries "come from another", and "new checkpoints need no archive".

Steps: three log replicas trim to two archives, and are restarted in turn, so that old entries leave their memory.
The first archive hangs. With S3=1 it is a bucket of $WEED, whose server is killed. One auditor asks for an old
inclusion proof, and again two seconds after each answer. A row is written. 25 s later the site is lost, and is
restored from the second archive, which never had a fault.

Expected: the row is restored, and a checkpoint of the present is signed meanwhile.
Got: the sound archive stands still, so the row is lost, and the checkpoint gets YD003.

CONTROL=1 has the same outage, and the auditor asks for a proof of a recent entry.
FIVE=1 has five replicas, and the second archive's mount is gone for three seconds some time before.
"""

import os
import threading
import time
from contextlib import nullcontext, suppress

import psycopg
from hung import hang
from rig import Cluster, daybook, run, wait_for
from trimming import Archives
from weed import Weed

CONTROL = os.environ.get("CONTROL") == "1"
S3 = os.environ.get("S3") == "1"
FIVE = os.environ.get("FIVE") == "1"


def check() -> list[str]:
    with Weed() if S3 else nullcontext() as server, Cluster(logs=5 if FIVE else 3) as c:
        admin, auditor, wrong = c.connect(), c.connect(), []

        def write(rows: int) -> int:
            for n in range(rows):
                admin.execute("INSERT INTO rx VALUES (%s)", (n,))
            return int(admin.info.parameter_status("daybook.position"))

        admin.execute("CREATE TABLE rx (id INT)")
        write(600)
        archives = Archives(c)
        if server:
            archives.run("set", "s3://records/pharmacy", archives.two).check_returncode()
        archives.trim()
        wait_for("floors", lambda: min(archives.floors()) > 600)
        for name in c.logs:
            c.stop(name)
            c.start(name)
            c.settle()
        recent = write(600)
        time.sleep(2)
        if FIVE:
            away = archives.two.rename(c.scratch / "away")
            archives.two.mkdir()
            time.sleep(3)
            away.rename(archives.two)
            time.sleep(6)

        server.kill() if server else hang(c, archives.one)
        position, size = (recent - 10, recent) if CONTROL else (100, 600)

        def audit() -> None:
            while not auditor.closed:
                with suppress(psycopg.Error):
                    auditor.execute(f"SELECT * FROM daybook.inclusion_proof({position}, {size})")
                time.sleep(2)

        threading.Thread(target=audit, daemon=True).start()
        time.sleep(3)
        saved = write(1)
        time.sleep(20)
        try:
            admin.execute("SELECT daybook.checkpoint()")
            time.sleep(5)
        except psycopg.Error as error:
            wrong.append(f"a checkpoint of the present got {error.sqlstate}: {error}")

        c.kill(*c.ports)
        done = daybook(
            "restore", "--from", archives.two, "--keys", archives.safe, "--dir", c.scratch / "new",
            "--logs", 1, "--projections", 1, "--position", saved,
        )  # fmt: skip
        if done.returncode:
            wrong.insert(
                0, f"the sound archive lacks a write of 25 s before: {done.stderr.strip()}"
            )
        return wrong


run(check)
