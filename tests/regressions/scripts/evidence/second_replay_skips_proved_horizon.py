"""After a restore, a receipt is signed again with a horizon that never was, and another count. The replay says that the answer is the same under the proved horizon.

Expected: it fails, as the answer under the proved horizon is another. CONTROL=1 replays the log from before the restore.
"""

import base64
import hashlib
import json
import os
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def digest(lists: list[list[str]]) -> str:
    def counted(items: Any) -> bytes:
        return len(items).to_bytes(8, "big")

    parts = (
        counted(texts) + b"".join(counted(t.encode()) + t.encode() for t in texts)
        for texts in lists
    )
    return hashlib.sha256(b"".join(parts)).hexdigest()


def signed_again(
    c: Cluster, receipt: dict[str, Any], horizon: int, rows: list[list[str]]
) -> dict[str, Any]:
    answer = receipt["answer"] | {"rows": rows}
    heading = [[it[part] for it in answer["columns"]] for part in ("name", "type")]
    answer_digest, was = digest(heading + rows), receipt["horizon"]
    note, signatures = receipt["signed"].split("\n\n")
    note = note.replace(f"horizon {was}\n", f"horizon {horizon}\n")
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


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect() as db:
        file, backup, later = c.scratch / "rx.json", c.scratch / "b", c.scratch / "later"
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 1)")
        [(horizon,)] = db.execute("UPDATE rx SET n = 2 RETURNING _position")
        db.execute("UPDATE rx SET n = 3")
        db.execute("UPDATE rx SET n = 4")
        db.execute(f"CALL daybook.advance_horizon({horizon})")
        sql = f"SELECT count(*), (SELECT count(*) FROM history('rx') WHERE _position > {horizon}) FROM history('rx', daybook.horizon())"
        daybook("receipt", "--config", c.config, "--out", file, sql).check_returncode()
        true = json.loads(file.read_text())
        assert (true["horizon"], true["answer"]["rows"]) == (horizon, [["3", "2"]])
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
            file.write_text(json.dumps(signed_again(c, true, true["position"], [["4", "2"]])))
            done = daybook("receipt", "verify", file, "--keys", keys, "--log", log)
            notes = [it for it in done.stdout.splitlines() if it.startswith("note")]
            return [f"a count of 4 passed, where the proved horizon gives 3: {notes}"] * (
                done.returncode == 0
            )
        finally:
            r.__exit__()


run(check)
