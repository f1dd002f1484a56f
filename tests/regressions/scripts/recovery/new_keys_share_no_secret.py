"""A copy that is restored with `--new-keys` has none of the old cluster's secrets, and all of its records.

Promise: backup.md, "A copy for tests".
Steps: a cluster with a rotated archive key, roles, a receipt and a checkpoint is restored with new keys.
The copy is backed up, and restored in its turn, at its end and at a position from before the new keys.
Expected: no old key or password works or is in the copy, old evidence verifies, and a repeated request writes nothing.
CONTROL=1 restores nothing.
"""

import os
import shutil
import subprocess
from pathlib import Path

import psycopg
from drill import start
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, daybook, run

REQUEST = "BEGIN; SET LOCAL daybook.request_id = 'r1'; INSERT INTO rx VALUES (2); COMMIT"


def succeed(*args: object) -> str:
    done = daybook(*args)
    assert done.returncode == 0, done.stderr
    return done.stdout


def restore(c: Cluster, name: str, *more: object) -> subprocess.CompletedProcess[str]:
    """From the backup and the keys of that name, into the running cluster's place."""
    log, projection = (f"127.0.0.1:{c.ports[it]}" for it in ("log1", "proj1"))
    source = ["--from", c.scratch / f"{name}.backup", "--keys", c.scratch / name]
    return daybook(
        "restore", *source, "--dir", c.dir, "--log", log, "--projection", projection, *more
    )


def retire(c: Cluster, name: str) -> Path:
    succeed("backup", "--config", c.config, "--to", c.scratch / f"{name}.backup")
    c.stop("proj1", "log1")
    return c.dir.rename(c.scratch / name)


def secrets(folder: Path) -> set[bytes]:
    files = [it for it in (folder / "keys").rglob("*") if it.suffix in (".key", ".password")]
    return {it.read_bytes() for it in files}


def logs_in(c: Cluster, user: str, password: object) -> bool:
    try:
        c.connect(user=user, password=str(password)).close()
    except psycopg.OperationalError as error:
        assert "authentication failed" in str(error), error
        return False
    return True


def check() -> list[str]:
    with Cluster() as c:
        db, safe, first = c.connect(), c.scratch / "safe", conninfo_to_dict(c.url)["password"]
        db.execute("CREATE TABLE rx (n int); INSERT INTO rx VALUES (1)")
        db.execute("CREATE ROLE ana LOGIN PASSWORD 'a'; CREATE ROLE bo LOGIN PASSWORD 'b'")
        db.execute("ALTER ROLE bo PASSWORD 'c'")
        db.execute(REQUEST)
        succeed("archive", "set", "--config", c.config, c.scratch / "archive")
        shutil.copytree(c.dir / "keys", safe / "keys")
        shutil.copy(c.config, safe)
        succeed("archive", "rotate-key", "--config", c.config, "--keys", safe)
        receipt, checkpoint = c.scratch / "receipt.json", c.scratch / "checkpoint.txt"
        succeed("receipt", "--url", c.url, "--out", receipt, "SELECT * FROM rx")
        [(signed, position)] = db.execute("SELECT daybook.checkpoint(), max(_position) FROM rx")
        checkpoint.write_text(signed)
        real = retire(c, "real")
        if os.environ.get("CONTROL") == "1":
            return []

        restore(c, "real", "--new-keys").check_returncode()
        start(c)
        wrong = ["a secret was kept"] * bool(secrets(real) & secrets(c.dir))
        old = [("admin", first), ("ana", "a"), ("bo", "b"), ("bo", "c")]
        wrong += [f"{login} still logs in" for login in old if logs_in(c, *login)]
        db = c.connect()
        try:
            db.execute(REQUEST)
        except psycopg.Error as error:
            print(error.sqlstate, error)
            db.execute("ROLLBACK")
        rows = db.execute("SELECT n FROM rx ORDER BY n").fetchall()
        wrong += [f"the copy has {rows}"] * (rows != [(1,), (2,)])
        db.execute("ALTER ROLE ana PASSWORD 'new'")
        forged = c.scratch / "forged.json"
        succeed("receipt", "--url", c.url, "--out", forged, "SELECT * FROM rx")
        if daybook("receipt", "verify", forged, "--keys", real, "--signers", 1).returncode == 0:
            wrong.append("the real cluster's keys accept the copy's receipt")
        copy = retire(c, "copy")
        backup = c.scratch / "copy.backup"
        if daybook("verify", "--data", backup, "--keys", real).returncode == 0:
            wrong.append("the real cluster's keys accept the copy's backup")
        succeed("verify", "--data", backup, "--keys", copy, "--checkpoint", checkpoint)

        early = restore(c, "copy", "--position", position)
        wrong += [f"an early position gave {early}"] * ("Add --new-keys" not in early.stderr)
        restore(c, "copy").check_returncode()
        start(c)
        wrong += ["the copy's heir lost a password"] * (not logs_in(c, "ana", "new"))
        succeed(
            "receipt", "verify", receipt, "--keys", c.dir, "--signers", 1, "--log", copy / "log1"
        )
        return wrong


run(check)
