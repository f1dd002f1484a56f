"""Certificates that are joined with `cat` are all read, or the file is refused.

Promise: certificates.md, "Set it up" and "Replace it".
Steps: a good chain is replaced by a leaf and an intermediate that starts with a byte order mark, and then by one whose
leaf has no last line break. Last, a root with a byte order mark is added to keys/ca.crt, as step 2 says.
Expected: clients go on connecting, with the new certificate or the old one.
CONTROL=1 joins clean files.
"""

import os
import signal
import subprocess
import time

from rig import Cluster, daybook, run

IS_CONTROL = os.environ.get("CONTROL") == "1"
BOM = b"" if IS_CONTROL else b"\xef\xbb\xbf"
LEAF = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]


def issue(c: Cluster, name: str, issuer: str | None, *more: str) -> bytes:
    signing = ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"] if issuer else []
    files = ["-out", f"{name}.crt", "-keyout", f"{name}.key", "-subj", f"/CN={name}"]
    command = ["openssl", "req", "-x509", "-nodes", "-days", "400", "-newkey", "rsa:2048"]
    subprocess.run(
        command + files + signing + [*more], cwd=c.scratch, capture_output=True, check=True
    )
    return (c.scratch / f"{name}.crt").read_bytes()


def refusal(c: Cluster, chain: bytes) -> str:
    (c.dir / "db.crt").write_bytes(chain)
    c.processes["proj1"].send_signal(signal.SIGHUP)
    time.sleep(2.5)
    done = daybook("sql", "--url", c.url, "SELECT 1")
    return " ".join(done.stderr.split()) if done.returncode else ""


def check() -> list[str]:
    with Cluster() as c:
        root, middle = issue(c, "root", None), issue(c, "middle", "root")
        leaf, roots, wrong = issue(c, "leaf", "middle", *LEAF), c.dir / "keys/ca.crt", []
        own = roots.read_bytes()
        roots.write_bytes(own + root)
        (c.scratch / "leaf.key").rename(c.dir / "db.key")
        clients = '\n[clients]\nssl_cert_file = "db.crt"\nssl_key_file = "db.key"\n'
        c.config.write_text(c.config.read_text() + clients)
        for what, chain in [
            ("an intermediate with a byte order mark", leaf + BOM + middle),
            ("a leaf with no last line break", (leaf if IS_CONTROL else leaf.rstrip()) + middle),
        ]:
            assert not refusal(c, leaf + middle)
            if said := refusal(c, chain):
                advice = daybook("status", "--config", c.config).stdout.splitlines()[-1]
                wrong.append(f"{what}: {said}; status says: {advice}")
        roots.write_bytes(own + BOM + root)
        if (said := refusal(c, leaf + middle)) and "byte order" not in said:
            wrong.append(f"a root with a byte order mark: {said}")
        return wrong


run(check)
