"""K2: after trimming, `daybook.log` gives entries of another history, if one of that history's parts is in an archive (P116, P152).

Steps: copy a stopped cluster's folder, as for a drill. The drill writes doses of 999 mg and is backed up. The true cluster writes 5 mg,
is backed up, archives to that backup and a second place, and trims. One part of the drill's backup is then copied over its namesake
in the first archive. The second archive stays sound. Restart the log replica, and read those positions.
Expected: the true entries, or `YD003`. Got: the drill's entries and hashes, with no error.
CONTROL=1 copies nothing.
"""

import os
import shutil
import time
from pathlib import Path

import psycopg
from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
END = 60
QUERIES = [
    f"SELECT position, hash, bytes FROM daybook.log WHERE position BETWEEN 30 AND {END} ORDER BY 1",
    "SELECT position, hash, bytes FROM daybook.log WHERE position = 40",
    "SELECT position, hash, bytes FROM daybook.log WHERE position <= 62 ORDER BY 1",
]


def write_and_back_up(c: Cluster, drug: str, folder: Path) -> None:
    with c.connect() as db:
        time.sleep(1.5)
        while int(db.info.parameter_status("daybook.position") or 0) < END:
            db.execute("INSERT INTO rx VALUES (%s)", [drug])
    daybook("backup", "--config", c.config, "--to", folder).check_returncode()


def reboot(c: Cluster) -> None:
    shutil.rmtree(c.markers)
    c.markers.mkdir(0o700)
    c.start("log1", "proj1")
    c.settle()


def check() -> list[str]:
    with Cluster() as c:
        one, two, drill, true, safe = (
            c.scratch / it for it in ["one", "two", "drill", "true", "safe"]
        )
        c.connect().execute("CREATE TABLE rx (drug text)").connection.close()
        daybook("backup", "--config", c.config, "--to", one).check_returncode()
        shutil.copytree(one, drill)
        c.stop("proj1", "log1")
        shutil.copytree(c.dir, true)
        reboot(c)
        write_and_back_up(c, "warfarin 999 mg", drill)
        c.stop("proj1", "log1")
        shutil.rmtree(c.dir)
        true.rename(c.dir)
        reboot(c)
        write_and_back_up(c, "warfarin 005 mg", one)

        db = c.connect()
        db.execute("CREATE TABLE scans (b bytea)")
        for _ in range(8):
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(1 << 20)])
        before = [db.execute(query).fetchall() for query in QUERIES]
        daybook("archive", "set", "--config", c.config, one, two).check_returncode()
        shutil.copytree(c.dir / "keys", safe / "keys")
        shutil.copy(c.config, safe)
        trim = ["trim", "--config", c.config, "--keep-mib", 0, "--keys", safe]
        daybook("archive", *trim).check_returncode()
        wait_for("a floor", lambda: c.status()["log1"]["trim"]["floor_position"] > END + 3)
        if not CONTROL:
            shutil.copy(max(drill.glob("part-*")), one)
        c.stop("log1")
        c.start("log1")
        c.settle()

        wrong = []
        for query, true_rows in zip(QUERIES, before, strict=True):
            try:
                rows = c.connect().execute(query).fetchall()
            except psycopg.DatabaseError as error:
                assert not CONTROL
                print(f"{query}: {error.sqlstate} {error}")
                continue
            false = sum(b"999 mg" in row[2] for row in rows)
            wrong += [f"{query}: {false} of {len(rows)} rows are the drill's"] * (rows != true_rows)
        print(daybook("archive", "status", "--config", c.config).stdout)
        return wrong


run(check)
