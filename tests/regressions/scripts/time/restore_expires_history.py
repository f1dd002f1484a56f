"""A restored cluster expires the history that it was restored for, about a second after it starts.

Steps: a retention period is set, and a row is corrected. A backup is taken, and only then does a legal hold protect the
row's first version. Once the period has passed, restore, wait three seconds, and place the hold again, as docs/backup.md
says to. Do this for that backup whole, and for a later one with `--position` just before a bad UPDATE.
Expected: the hold is accepted and the first version can be read. A restore keeps "every answer, hash and proof at those
positions". A restore that refuses until it is told what to do about retention is right too.
Got: YD002 for both, for good. The horizon follows today's clock at once, and no option of `restore` holds it back.
"""

import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg
from rig import DAYBOOK, Cluster, daybook, free_base_port, run

PERIOD_S = 5


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position") or "")


@contextmanager
def started(c: Cluster, folder: Path) -> Iterator[psycopg.Connection]:
    command = ["setpriv", "--pdeathsig", "KILL", DAYBOOK, "up", "--dir", str(folder)]
    env = {**os.environ, "DAYBOOK_MARKER_DIR": str(c.markers)}
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as up:
        try:
            next(line for line in up.stdout or [] if line.startswith("ready"))
            with psycopg.connect((folder / "admin.url").read_text().strip(), autocommit=True) as db:
                yield db
        finally:
            up.terminate()


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute(f"CALL daybook.set_retention('{PERIOD_S} seconds')")
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, drug TEXT)")
        db.execute("INSERT INTO rx VALUES (1, 'warfarin 50 mg')")
        first = position(db)
        db.execute("UPDATE rx SET drug = 'warfarin 5 mg'")
        good = position(db)
        daybook("backup", "--config", c.config, "--to", c.scratch / "early").check_returncode()
        db.execute("UPDATE rx SET drug = NULL")
        hold = f"CALL daybook.place_hold('case-12', {first})"
        db.execute(hold)
        daybook("backup", "--config", c.config, "--to", c.scratch / "late").check_returncode()
        time.sleep(PERIOD_S + 2)
        question = f"SELECT drug FROM rx AS OF POSITION {first}"
        expected = db.execute(question).fetchall()

        wrong = []
        for backup, options in [("early", []), ("late", ["--position", good])]:
            folder = c.scratch / f"from-{backup}"
            layout = [
                "--dir",
                folder,
                "--logs",
                1,
                "--projections",
                1,
                "--base-port",
                free_base_port(),
            ]
            done = daybook(
                "restore", "--from", c.scratch / backup, "--keys", c.dir, *layout, *options
            )
            if done.returncode and "retention" in done.stderr:
                continue
            done.check_returncode()
            with started(c, folder) as restored:
                time.sleep(3)
                try:
                    restored.execute(hold)
                    got = restored.execute(question).fetchall()
                except psycopg.DatabaseError as error:
                    got = [(error.sqlstate, error.diag.message_primary)]
            if got != expected:
                wrong.append(
                    f"restored from the {backup} backup: expected the hold and {expected}, got {got}"
                )
        return wrong


run(check)
