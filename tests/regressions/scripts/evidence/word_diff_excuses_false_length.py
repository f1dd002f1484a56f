"""A 0.3.0 receipt of a plain query that mentions the drug Differin is signed again with a length that its column never had.
Expected (P89): the replay fails it, since it reads no versions. CONTROL=1 mentions aspirin.
"""

import base64
import hashlib
import json
import os
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from rig import Cluster, daybook, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"


def digest(lists: list[list[str]]) -> str:
    def counted(items: Any) -> bytes:
        return len(items).to_bytes(8, "big")

    return hashlib.sha256(
        b"".join(
            counted(texts) + b"".join(counted(t.encode()) + t.encode() for t in texts)
            for texts in lists
        )
    ).hexdigest()


def signed_again(c: Cluster, receipt: dict[str, Any], horizon: int, ty: str) -> dict[str, Any]:
    answer = receipt["answer"] | {"columns": [{"name": "drug", "type": ty}]}
    answer_digest = digest([["drug"], [ty], *answer["rows"]])
    note, signatures = receipt["signed"].split("\n\n")
    note = note.replace(f"horizon {receipt['horizon']}\n", f"horizon {horizon}\n")
    note = note.replace(receipt["answer_digest"], answer_digest) + "\n"
    signed = note + "\n"
    for line in signatures.splitlines():
        dash, name, signature = line.split(" ")
        seed = (c.dir / "keys" / name.split("/")[-1] / "signing.key").read_text().split()[1]
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed))
        new = base64.b64decode(signature)[:4] + key.sign(note.encode())
        signed += f"{dash} {name} {base64.b64encode(new).decode()}\n"
    return receipt | {
        "horizon": horizon,
        "answer": answer,
        "answer_digest": answer_digest,
        "signed": signed,
    }


def make(c: Cluster) -> object:
    file, backup = c.scratch / "rx.json", c.scratch / "b"
    with c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, drug varchar)")
        db.execute("INSERT INTO rx VALUES (1, 'warfarin')")
    sql = f"SELECT drug FROM rx WHERE drug <> '{'aspirin' if CONTROL else 'Differin'}'"
    daybook("receipt", "--config", c.config, "--out", file, sql).check_returncode()
    true = json.loads(file.read_text())
    return file, backup, true


def check() -> list[str]:
    with Stored("0.3.0", make, projections=2) as c:
        file, backup, true = c.made
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()

        def passes(ty: str) -> bool:
            file.write_text(json.dumps(signed_again(c, true, 0, ty)))
            done = daybook("receipt", "verify", file, "--keys", c.config, "--log", backup)
            return done.returncode == 0

        assert passes("character varying")
        return ["a receipt with a false length passed"] * passes("character varying(1)")


run(check)
