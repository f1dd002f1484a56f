"""The offline checks take a stopped leader's uncommitted entry for history, and call true evidence false.

Steps: log1 leads, appends a write that never commits, and is killed. The others elect a leader and go on. No disk has
any fault. Take a receipt at the discarded entry's position, and check it, and its checkpoint, against log1's folder.
Expected: log1's folder knows that the position had not committed. So the checks say that this copy is too short, as
they do for a replica that is merely behind, or that they could not check.
Got: `receipt verify --log` says that the log refutes the receipt, and `verify --checkpoint` that the log was altered.
"""

import contextlib
import json
import threading
import time

import psycopg
from rig import Cluster, daybook, run, wait_for


def send(db: psycopg.Connection, statement: str) -> None:
    with contextlib.suppress(psycopg.Error):
        db.execute(statement)


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        daybook("lead", "--config", c.config, "log1").check_returncode()
        db = c.connect()
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, note text)")
        db.execute("INSERT INTO rx VALUES (1, 'committed')")
        time.sleep(1)
        position = c.status()["log1"]["commit_position"] + 1
        c.pause("log2", "log3")
        threading.Thread(
            target=send, args=(db, "INSERT INTO rx VALUES (2, 'never committed')"), daemon=True
        ).start()
        time.sleep(0.5)
        c.kill("proj1", *c.logs)
        if (
            f"{position} entries, {position - 1} known"
            not in daybook("verify", "--data", c.dir / "log1").stdout
        ):
            raise RuntimeError("log1 did not append the write")
        c.start("log2", "log3", "proj1")
        wait_for("proj1", lambda: c.status()["proj1"]["state"] == "serving")

        receipt, keys, checkpoint = (
            c.scratch / name for name in ("receipt.json", "keys.txt", "checkpoint.txt")
        )
        ask = [
            "--config",
            c.config,
            "--position",
            position,
            "--out",
            receipt,
            "SELECT note FROM rx",
        ]
        daybook("receipt", *ask).check_returncode()
        keys.write_text(daybook("receipt", "keys", "--config", c.config).stdout)
        document = json.loads(receipt.read_text())
        checkpoint.write_text(document.get("receipt", document)["checkpoint"])
        c.stop(*c.projections, "log2", "log3")

        def checks(log: str) -> dict[str, list[object]]:
            return {
                "receipt verify": [
                    "receipt",
                    "verify",
                    receipt,
                    "--keys",
                    keys,
                    "--log",
                    c.dir / log,
                ],
                "verify --checkpoint": [
                    "verify",
                    "--data",
                    c.dir / log,
                    "--checkpoint",
                    checkpoint,
                    "--keys",
                    keys,
                ],
            }

        for command in checks("log2").values():
            daybook(*command).check_returncode()
        wrong = []
        for name, command in checks("log1").items():
            result = daybook(*command)
            said = (result.stdout + result.stderr).strip()
            if result.returncode and not any(
                words in said for words in ("ends at", "later copy", "committed")
            ):
                wrong.append(f"{name}, with log1's sound folder: {said.splitlines()[-1]}")
        return wrong


run(check)
