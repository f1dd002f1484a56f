"""Going back to 0.2.0 from a backup that 0.3.0 has added to gives wrong answers, and revives an old password.

Steps, as in the changelog: take a backup with 0.2.0, and upgrade. Change a password, empty a table of 2,000 rows and
insert one. The regular `backup` runs into the same folder. Then go back: restore that backup with 0.2.0, and start it.
Expected: a refusal, since "a build refuses a version newer than its own, by name", or else the true state.
Got: the restore exits with 0. The table has its 2,000 old rows and lacks the new one, also AS OF the insert's position.
The old password logs in and the new one does not. 0.3.0 writes its new records under 0.2.0's version numbers.

DAYBOOK_OLD names the binary of 0.2.0.
"""

import os
import subprocess

import psycopg
import rig
from rig import Cluster, daybook, free_base_port, run

NEW, OLD = rig.DAYBOOK, os.environ.get("DAYBOOK_OLD", "")


def check() -> list[str]:
    if not OLD:
        raise RuntimeError("set DAYBOOK_OLD to the binary of 0.2.0")
    rig.DAYBOOK = OLD
    with Cluster() as c:
        backup, back = c.scratch / "backup", c.scratch / "back"
        with c.connect() as db:
            db.execute("CREATE TABLE stock (id INT PRIMARY KEY, note TEXT)")
            db.execute("INSERT INTO stock SELECT n, 'before' FROM generate_series(1, 2000) n")
            db.execute("CREATE ROLE clerk LOGIN PASSWORD 'leaked'")
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        c.stop(*c.ports)

        rig.DAYBOOK = NEW
        c.start(*c.ports)
        c.settle()
        with c.connect() as db:
            db.execute("ALTER ROLE clerk PASSWORD 'changed'")
            db.execute("TRUNCATE stock")
            db.execute("INSERT INTO stock VALUES (1, 'after')")
            query = f"SELECT count(*), min(note) FROM stock AS OF POSITION {db.info.parameter_status('daybook.position')}"
            true = db.execute(query.encode()).fetchall()
        if daybook("backup", "--config", c.config, "--to", backup).returncode != 0:
            return []
        c.stop(*c.ports)

        rig.DAYBOOK = OLD
        layout = ["--logs", 1, "--projections", 1, "--base-port", free_base_port()]
        if (
            daybook("restore", "--from", backup, "--keys", c.dir, "--dir", back, *layout).returncode
            != 0
        ):
            return []
        env = {**os.environ, "DAYBOOK_MARKER_DIR": str(c.markers)}
        with subprocess.Popen(
            [OLD, "up", "--dir", back], stdout=subprocess.PIPE, text=True, env=env
        ) as up:
            try:
                assert up.stdout
                if not up.stdout.readline().startswith("ready"):
                    return []
                return look((back / "admin.url").read_text().strip(), query, true)
            finally:
                up.terminate()


def look(url: str, query: str, true: object) -> list[str]:
    wrong = []
    try:
        with psycopg.connect(url) as db:
            if (got := db.execute(query.encode()).fetchall()) != true:
                wrong.append(f"{query}: expected {true}, got {got}")
    except psycopg.Error:
        pass
    try:
        psycopg.connect(url, user="clerk", password="leaked").close()
        wrong.append("the password that was changed logs in")
    except psycopg.OperationalError:
        pass
    return wrong


run(check)
