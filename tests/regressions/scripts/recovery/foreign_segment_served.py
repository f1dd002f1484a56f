"""A sealed segment of another cluster is taken for this one's: SQL shows its rows, and sound nodes stop.

Steps: two clusters of three get similar loads. Stop log2 of the first, put the second's first sealed segment in place
of its own, and start it. With log1 stopped, read the log through SQL on the sound projection, and take a backup. Then
start proj1 and log1 with empty folders.
Expected: docs/guarantees.md: "A damaged file is never served, and is replaced", with one bad log disk of three.
Got: log2 is confirmed and reports no problem, since nothing compares a sealed segment's hashes with its neighbours'.
`daybook.changes()` omits our row, and `daybook.log` shows the other cluster's, since a projection never joins those
entries to its own hash.
`backup` fails, the empty proj1 fails for good, and log1 exits with "too many disks were lost" at every start.
"""

import contextlib
import os
import shutil
import time

import psycopg
from rig import Cluster, daybook, run, wait_for


def load(c: Cluster, note: str) -> None:
    db = c.connect()
    db.execute(
        "CREATE TABLE rx (id int PRIMARY KEY, note text); CREATE TABLE scans (id int PRIMARY KEY, v text)"
    )
    db.execute("INSERT INTO rx VALUES (1, %s)", (note,))
    for key in range(6):
        db.execute("INSERT INTO scans VALUES (%s, %s)", (key, os.urandom(400_000).hex()))
        time.sleep(0.1)
    # More than a replica keeps in memory, so that the first entries are read from its disk.
    for key in range(6, 50):
        db.execute("INSERT INTO scans VALUES (%s, repeat(' ', 1800000))", (key,))
    wait_for("a sealed segment", lambda: list((c.dir / "log2").glob("*.sealed")))


def last_error(c: Cluster, name: str) -> str:
    return [line for line in c.output(name).read_text().splitlines() if "error" in line.lower()][-1]


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3) as c:
        with Cluster(logs=3) as other:
            load(other, "of the other cluster")
            foreign = shutil.copy(min((other.dir / "log2").glob("*.sealed")), c.scratch)
        load(c, "ours")
        daybook("lead", "--config", c.config, "log3").check_returncode()
        c.stop("log2")
        min((c.dir / "log2").glob("*.sealed")).unlink()
        shutil.copy(foreign, c.dir / "log2")
        c.start("log2")
        time.sleep(3)
        if not c.alive("log2"):
            return []

        c.stop("log1")
        # A projection asks the replica that it follows, and chooses one afresh at each start.
        for _ in range(6):
            c.stop("proj1")
            c.start("proj1")
            wait_for("proj1", lambda: c.status()["proj1"]["state"] == "serving")
            if c.output("proj1").read_text().rsplit("following source=")[-1].startswith("log2"):
                break
        with contextlib.suppress(psycopg.Error):
            rows = (
                c.connect().execute("SELECT new->>'note' FROM daybook.changes(0, 'rx')").fetchall()
            )
            if rows != [("ours",)]:
                wrong.append(
                    f"daybook.changes(0, 'rx') on a sound projection: expected [('ours',)], got {rows}"
                )
        with contextlib.suppress(psycopg.Error):
            entries = (
                c.connect()
                .execute("SELECT position, bytes FROM daybook.log WHERE position < 8")
                .fetchall()
            )
            wrong += [
                f"daybook.log has the other cluster's row at {at}"
                for at, it in entries
                if b"the other" in it
            ]
        backup = daybook("backup", "--config", c.config, "--to", c.scratch / "backup")
        if backup.returncode:
            wrong.append(f"backup fails: {backup.stderr.strip()}")

        c.stop("proj1")
        shutil.rmtree(c.dir / "proj1")
        c.start("proj1")
        state = wait_for(
            "proj1",
            lambda: (it := c.status()["proj1"]["state"]) in ("serving", "failed") and it,
            20,
        )
        if state == "failed":
            wrong.append(f"proj1, started empty, fails: {last_error(c, 'proj1')}")

        shutil.rmtree(c.dir / "log1")
        for _ in range(2):
            c.start("log1")
            with contextlib.suppress(TimeoutError):
                wait_for(
                    "log1",
                    lambda: not c.alive("log1") or c.status()["log1"]["state"] == "serving",
                    10,
                )
            if c.alive("log1"):
                break
        else:
            wrong.append(f"log1, started empty, exits at each start: {last_error(c, 'log1')}")
    return wrong


run(check)
