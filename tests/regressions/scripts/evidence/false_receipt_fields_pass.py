"""A receipt from before an upgrade and a restore is signed again with a horizon, or a column's length, that never was.
Expected (P89): the replay fails it. Got: ok. CONTROL=1 takes the receipt under this release, and replays the log from before the restore.
"""

import base64
import hashlib
import json
import os
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from rig import Cluster, daybook, run
from stored import THIS_BUILD, Stored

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
    file, backup, later = c.scratch / "rx.json", c.scratch / "b", c.scratch / "later"
    with c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, drug varchar)")
        db.execute("INSERT INTO rx VALUES (1, 'warfarin')")
    question = ["--config", c.config, "--out", file, "SELECT drug FROM rx"]
    daybook("receipt", *question).check_returncode()
    true = json.loads(file.read_text())
    return file, backup, later, true


def check() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.3.0", make, projections=2) as c:
        file, backup, later, true = c.made
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        r = Cluster(projections=2)
        try:
            layout = ["--log", f"127.0.0.1:{r.ports['log1']}", "--projection"]
            layout += [f"127.0.0.1:{r.ports[name]}" for name in r.projections]
            source = ["--from", backup, "--keys", c.dir, "--dir", r.dir]
            daybook("restore", *source, *layout).check_returncode()
            r.start(*r.ports)
            r.settle()
            daybook("backup", "--config", r.config, "--to", later).check_returncode()
            keys, log = (c.config, backup) if CONTROL else (r.config, later)

            def passes(horizon: int, ty: str) -> bool:
                file.write_text(json.dumps(signed_again(c, true, horizon, ty)))
                done = daybook("receipt", "verify", file, "--keys", keys, "--log", log)
                return done.returncode == 0 and "horizon is not proved" not in done.stdout

            assert passes(0, "character varying")
            return [
                f"a receipt with horizon {horizon} and type {ty!r} passed"
                for horizon, ty in [
                    (0, "character varying(1)"),
                    (0, "character varying(any words)"),
                    (true["position"], "character varying"),
                ]
                if passes(horizon, ty)
            ]
        finally:
            r.__exit__()


run(check)
