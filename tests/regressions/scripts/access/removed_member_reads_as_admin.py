"""What a removed projection's machine holds still opens every table, as the administrator, with no password.

Steps: `daybook member remove proj2`, which revokes its key. Then write a new row. From proj2's own files take
the cluster key and the administrator's sealed verifier, make the pass that projections show each other for a
console receipt, and post it to proj1's /api/cosign over plain HTTPS, with no certificate and no login.
Expected: a refusal. Only today's members may ask for a signature.
Got: status 200 and the new row, under the role admin. The read log names admin, at an address of the caller's choice.
"""

import hashlib
import hmac
import http.client
import json
import re
import ssl
import time

from rig import Cluster, daybook, run, wait_for


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def text(value: bytes) -> bytes:
    return varint(len(value)) + value


def sealed_verifier(c: Cluster) -> bytes | None:
    pattern = rb'"name":"admin".{0,60}?"sealed_verifier":"([0-9a-f]+)"'
    found = (re.search(pattern, file.read_bytes()) for file in (c.dir / "proj2").glob("*.run"))
    return next((match[1] for match in found if match), None)


def administrators_pass(cluster_key: bytes, sealed: bytes) -> dict[str, object]:
    expires = int((time.time() + 3600) * 1e6)
    peer = b"\x01\x00" + bytes([192, 0, 2, 7]) + varint(1)
    signed = (
        text(b"pass") + text(b"admin") + peer + varint(expires * 2) + b"\x01\x01\x01" + text(sealed)
    )
    secret = hmac.digest(cluster_key, b"daybook sessions", hashlib.sha256)
    tag = list(hmac.digest(secret, signed, hashlib.sha256))
    return {"claim": {"role": "admin", "peer": "192.0.2.7:1", "expires": expires}, "tag": tag}


def check() -> list[str]:
    with Cluster(projections=3) as c:
        sealed = wait_for("proj2 to flush its store", lambda: sealed_verifier(c))
        cluster_key = bytes.fromhex((c.dir / "keys/proj2/cluster.key").read_text().split()[1])
        daybook("member", "remove", "proj2", "--config", c.config).check_returncode()
        wait_for("proj2 to exit", lambda: not c.alive("proj2"))
        db = c.connect()
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, patient text)")
        db.execute("INSERT INTO rx VALUES (1, 'written after the removal')")

        request = {
            "pass": administrators_pass(cluster_key, sealed),
            "question": {"sql": "SELECT * FROM rx"},
        }
        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=20)
        try:
            web.request(
                "POST", "/api/cosign", json.dumps(request), {"Content-Type": "application/json"}
            )
            response = web.getresponse()
            body = response.read().decode()
        except OSError:
            return []
        if "written after the removal" not in body:
            return []
        records = "SELECT role, address FROM daybook.reads WHERE statement = 'SELECT * FROM rx'"
        recorded = wait_for("the read's record", lambda: db.execute(records).fetchall())
        rows = json.loads(body)["answer"]["rows"]
        return [
            f"a removed member's files got status {response.status} and {rows}, recorded as {recorded}"
        ]


run(check)
