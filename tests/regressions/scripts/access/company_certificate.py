"""A projection shows the company's certificate to SQL clients and browsers, and takes a new one with no restart.

Promise: certificates.md.
Steps: OpenSSL makes a root, an intermediate, and certificates with keys of several kinds. They are put in place one after
another, as people save them, and so are files that cannot be used. Then the projection restarts, and a member is added.
Expected: each good one is shown on both ports, each bad one is named and leaves the last in use, and sessions go on.
CONTROL=1 names no certificate.
"""

import os
import signal
import socket
import ssl
import subprocess

from rig import Cluster, daybook, run, wait_for

NAME = "records.example"
CLIENTS = '\n[clients]\nssl_cert_file = "db.crt"\nssl_key_file = "db.key"\n'
P256 = ["ec", "-pkeyopt", "ec_paramgen_curve:P-256"]


def issue(
    c: Cluster, name: str, issuer: str | None, kind: list[str], *more: str
) -> tuple[bytes, bytes]:
    """A certificate followed by its issuer's, and its key."""
    signing = ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"] if issuer else []
    files = ["-out", f"{name}.crt", "-keyout", f"{name}.key", "-subj", f"/CN={name}"]
    openssl(c, "req", "-x509", "-nodes", "-newkey", *kind, *files, *signing, *more)
    chain = [(c.scratch / f"{it}.crt").read_bytes() for it in (name, issuer) if it]
    return b"".join(chain), (c.scratch / f"{name}.key").read_bytes()


def openssl(c: Cluster, *args: str) -> bytes:
    return subprocess.run(["openssl", *args], cwd=c.scratch, capture_output=True, check=True).stdout


def server(c: Cluster, name: str, kind: list[str], days: int = 365) -> tuple[bytes, bytes]:
    names = f"subjectAltName=DNS:{NAME},IP:127.0.0.1"
    more = ["-addext", names, "-addext", "basicConstraints=CA:FALSE", "-days", str(days)]
    return issue(c, name, "middle", kind, *more)


def install(c: Cluster, chain: bytes, key: bytes, mode: int = 0o600) -> None:
    for name, data in ("db.crt", chain), ("db.key", key):
        (c.dir / "draft").write_bytes(data)
        (c.dir / "draft").chmod(mode)
        (c.dir / "draft").rename(c.dir / name)
    c.processes["proj1"].send_signal(signal.SIGHUP)


def shown(c: Cluster) -> set[str]:
    """The names in the certificates of SQL and of HTTPS, if the company's root vouches for them."""
    context, names = ssl.create_default_context(cafile=c.scratch / "root.crt"), set()
    for is_sql in True, False:
        with socket.create_connection(("127.0.0.1", c.ports["proj1"])) as plain:
            if is_sql:
                plain.sendall(bytes.fromhex("0000000804d2162f"))
                plain.recv(1)
            try:
                with context.wrap_socket(plain, server_hostname=NAME) as secure:
                    names.add(secure.getpeercert()["subject"][0][0][1])
            except ssl.SSLCertVerificationError:
                names.add("another's")
    return names


def advice(c: Cluster) -> str:
    return daybook("status", "--config", c.config).stdout


def check() -> list[str]:
    with Cluster() as c:
        early, wrong = c.connect(), []
        if os.environ.get("CONTROL") == "1":
            return []
        root, _ = issue(c, "root", None, P256, "-days", "900")
        issue(c, "middle", "root", ["rsa:2048"], "-days", "900")
        rsa, ec = server(c, "rsa", ["rsa:3072"]), server(c, "ec", P256)
        pkcs1 = openssl(c, "rsa", "-in", "rsa.key", "-traditional")
        plain = c.config.read_text()
        c.config.write_text(plain + CLIENTS)
        for name, chain, key in [
            ("rsa", rsa[0], pkcs1),
            ("ec", *(b"\xef\xbb\xbf" + it.replace(b"\n", b"\r\n") for it in ec)),
            ("rsa", b"Bag Attributes\n" + rsa[1] + rsa[0], rsa[1] + rsa[0]),
        ]:
            install(c, chain, key)
            wait_for(f"the certificate {name}", lambda name=name: shown(c) == {name})
        trust = {"sslrootcert": str(c.scratch / "root.crt"), "channel_binding": "require"}
        c.connect(host=NAME, hostaddr="127.0.0.1", **trust).execute("SELECT 1")

        openssl(
            c,
            "req",
            "-new",
            "-key",
            "ec.key",
            "-subj",
            "/CN=old",
            "-addext",
            f"subjectAltName=DNS:{NAME}",
            "-out",
            "old.csr",
        )
        expired = openssl(
            c,
            "x509",
            "-req",
            "-in",
            "old.csr",
            "-CA",
            "middle.crt",
            "-CAkey",
            "middle.key",
            "-copy_extensions",
            "copy",
            "-days",
            "0",
        )
        locked = openssl(c, "pkey", "-in", "ec.key", "-aes128", "-passout", "pass:secret")
        for cause, chain, key, mode in [
            ("not the key of the first certificate", ec[0], rsa[1], 0o600),
            ("passphrase", ec[0], locked, 0o600),
            (
                "no certificate in PEM form",
                openssl(c, "x509", "-in", "ec.crt", "-outform", "DER"),
                ec[1],
                0o600,
            ),
            (
                "serverAuth",
                *issue(c, "client", "middle", P256, "-addext", "extendedKeyUsage=clientAuth"),
                0o600,
            ),
            ("UTF-16", ec[0].decode().encode("utf-16"), ec[1], 0o600),
            ("can be read by other users", *ec, 0o644),
            ("has expired", expired, ec[1], 0o600),
        ]:
            install(c, chain, key, mode)
            wait_for(cause, lambda cause=cause: cause in c.output("proj1").read_text())
            wrong += [f"{cause}: {shown(c)} is shown"] * (shown(c) != {"rsa"})
        wrong += ["status is silent about a bad file"] * ("cannot be used" not in advice(c))

        install(c, *server(c, "brief", P256, days=20))
        wait_for("the brief certificate", lambda: shown(c) == {"brief"})
        wrong += ["status is silent about the expiry"] * ("within 30 days" not in advice(c))
        early.execute("SELECT 1")
        hint = daybook("sql", "--config", c.config, "SELECT 1").stderr
        wrong += [f"an unknown root gave {hint}"] * ("root certificate" not in hint)
        with (c.dir / "keys/ca.crt").open("ab") as roots:
            roots.write(root)
        c.stop("proj1")
        c.start("proj1")
        c.settle()
        for command in (
            ["sql", "SELECT 1"],
            ["renew"],
            ["member", "add", f"127.0.0.1:{c.base_port + 1}"],
        ):
            done = daybook(*command, "--config", c.config)
            wrong += [f"{command}: {done.stderr}"] * bool(done.returncode)
        wrong += [f"{shown(c)} is shown at last"] * (shown(c) != {"brief"})

        c.config.write_text(c.config.read_text().replace(CLIENTS.strip(), ""))
        wait_for("its own certificate", lambda: shown(c) == {"another's"})
        c.connect().execute("SELECT 1")
        return wrong


run(check)
