"""A receipt that hides a record's history passes `receipt verify --log`, by claiming a horizon that the log never had.

Steps: write a prescription, alter it, and delete it. Take a receipt for its history(). As a dishonest operator,
who holds every projection's key, empty its rows, set its `horizon` to its position, and sign it again.
The auditor checks it with the true public keys and a true backup, in which the horizon has never moved.
Expected: FAILED. docs/evidence.md says that a replay trusts no projection, and shows "the whole answer".
Got: "a replay of the log gives the same answer", "ok". The output does not mention the horizon.
"""

import base64
import hashlib
import json
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from rig import Cluster, daybook, run


def digest(lists: list[list[str]]) -> str:
    def counted(items: Any) -> bytes:
        return len(items).to_bytes(8, "big")

    return hashlib.sha256(
        b"".join(
            counted(texts) + b"".join(counted(t.encode()) + t.encode() for t in texts)
            for texts in lists
        )
    ).hexdigest()


def without_rows(c: Cluster, receipt: dict[str, Any], horizon: int) -> dict[str, Any]:
    columns = receipt["answer"]["columns"]
    answer_digest = digest([[column[part] for column in columns] for part in ("name", "type")])
    note, signatures = receipt["signed"].split("\n\n")
    note = note.replace(f"horizon {receipt['horizon']}\n", f"horizon {horizon}\n")
    note = note.replace(receipt["answer_digest"], answer_digest) + "\n"
    signed = note + "\n"
    for line in signatures.splitlines():
        dash, name, signature = line.split(" ")
        seed = (c.dir / "keys" / name.split("/")[-1] / "signing.key").read_text().split()[1]
        new = base64.b64decode(signature)[:4] + Ed25519PrivateKey.from_private_bytes(
            bytes.fromhex(seed)
        ).sign(note.encode())
        signed += f"{dash} {name} {base64.b64encode(new).decode()}\n"
    answer = {"columns": columns, "rows": []}
    return receipt | {
        "horizon": horizon,
        "answer": answer,
        "answer_digest": answer_digest,
        "signed": signed,
    }


def check() -> list[str]:
    with Cluster(projections=3) as c:
        db, file, backup = c.connect(), c.scratch / "receipt.json", c.scratch / "backup"
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, quantity int)")
        for change in (
            "INSERT INTO rx VALUES (1, 30)",
            "UPDATE rx SET quantity = 300",
            "DELETE FROM rx",
        ):
            db.execute(change)
        question = "SELECT _op, _actor, quantity FROM history('rx') WHERE id = 1"
        daybook("receipt", "--url", c.url, "--out", file, question).check_returncode()
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        true = json.loads(file.read_text())
        assert len(true["answer"]["rows"]) == 3 and true["horizon"] == 0

        def verify(receipt: dict[str, Any]) -> Any:
            file.write_text(json.dumps(receipt))
            return daybook("receipt", "verify", file, "--keys", c.config, "--log", backup)

        assert verify(true).returncode == 0
        assert "bear out its `answer`" in verify(without_rows(c, true, horizon=0)).stderr
        forged = verify(without_rows(c, true, horizon=true["position"]))
        if forged.returncode != 0:
            return []
        return [
            f"a receipt with none of the record's 3 versions passed: {forged.stdout.splitlines()[-2:]}"
        ]


run(check)
