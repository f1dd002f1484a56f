"""A receipt that lists bob is signed again with no rows, and with a horizon under which a receipt for it is refused.

Expected (P89): the replay fails it, as the build before did. CONTROL=1 keeps the horizon of 0 in the false receipt.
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
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, n int); CREATE TABLE person (id int PRIMARY KEY, kg int)"
        )
        [(weighed,)] = db.execute("INSERT INTO person VALUES (2, 20) RETURNING _position")
        [(written,)] = db.execute("INSERT INTO rx VALUES (2, 2) RETURNING _position")
        db.execute("UPDATE person SET kg = 70")
        [(horizon,)] = db.execute("UPDATE rx SET n = 12 RETURNING _position")
        db.execute(f"""CREATE TABLE incident (patient text PRIMARY KEY, ref int, written bigint, weighed bigint);
            INSERT INTO incident VALUES ('bob', 2, {written}, {weighed});
            CREATE VIEW doses AS SELECT patient, n FROM incident JOIN history('rx') ON id = ref AND _position = written;
            CREATE VIEW weights AS SELECT patient, kg FROM incident JOIN history('person') ON id = ref AND _position = weighed""")
        file = c.scratch / "rx.json"
        sql = "SELECT patient FROM doses JOIN weights USING (patient) WHERE n < 5"
        daybook("receipt", "--config", c.config, "--out", file, sql).check_returncode()
        true = json.loads(file.read_text())
        assert true["answer"]["rows"] == [["bob"]]
        db.execute(f"CALL daybook.advance_horizon({horizon})")
        assert (
            "YD002"
            in daybook("receipt", "--config", c.config, "--out", c.scratch / "no.json", sql).stderr
        )
        db.execute("UPDATE rx SET n = 4")
        c.stop(*c.projections, *c.logs)
        file.write_text(json.dumps(signed_again(c, true, 0 if CONTROL else horizon, [])))
        done = daybook("receipt", "verify", file, "--keys", c.config, "--log", c.dir / "log1")
        return ["a receipt with no rows passed, and the true answer is bob"] * (
            done.returncode == 0
        )


run(check)
