"""A follower of the feed that keeps its position across a restore skips changes, and the manual gave it no way to tell.

Steps: a follower keeps two positions, from before and after a backup. The backup is restored, and gets more writes than
were lost. The follower checks each position as docs/change-feed.md says.
Expected: the first passes, and the second is found to be from another history.

Run it from the checkout, since it takes the check from the manual.
"""

import os
import re
import subprocess
from pathlib import Path

import psycopg
from rig import DAYBOOK, Cluster, daybook, free_base_port, run


def insert(db: psycopg.Connection, n: int) -> int:
    return db.execute("INSERT INTO rx VALUES (%s) RETURNING _position", [n]).fetchall()[0][0]


def check() -> list[str]:
    manual = Path("docs/change-feed.md").read_text()
    recipe = re.search("`(SELECT hash FROM daybook.applied AS OF POSITION) p`", manual)
    if not recipe:
        return ["the manual does not say how a follower can tell a restore"]
    question = f"{recipe[1]} %s"
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY); CREATE ROLE follower LOGIN PASSWORD 'pw'")
        positions = [insert(db, 0)]
        daybook("backup", "--config", c.config, "--to", c.scratch / "backup").check_returncode()
        positions.append([insert(db, n) for n in range(1, 10)][-1])
        with c.connect(user="follower", password="pw") as follower:
            kept = [follower.execute(question, [p]).fetchall() for p in positions]

        folder = c.scratch / "restored"
        layout = ["--dir", folder, "--logs", 1, "--projections", 1, "--base-port", free_base_port()]
        source = ["--from", c.scratch / "backup", "--keys", c.dir]
        daybook("restore", *source, *layout).check_returncode()
        command = ["setpriv", "--pdeathsig", "KILL", DAYBOOK, "up", "--dir", str(folder)]
        env = {**os.environ, "DAYBOOK_MARKER_DIR": str(c.markers)}
        with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as up:
            try:
                next(line for line in up.stdout or [] if line.startswith("ready"))
                url = (folder / "admin.url").read_text().strip()
                with psycopg.connect(url, autocommit=True) as admin:
                    n = 100
                    while insert(admin, n) < positions[1]:
                        n += 1
                with psycopg.connect(url, autocommit=True, user="follower", password="pw") as new:
                    now = [new.execute(question, [p]).fetchall() for p in positions]
            finally:
                up.terminate()
    agree = [a == b for a, b in zip(kept, now)]
    return [f"at positions {positions}, the hashes agree: {agree}"] * (agree != [True, False])


run(check)
