"""A connection that sends exactly the messages that it is given."""

import base64
import hashlib
import hmac
import socket
import ssl
import struct

from psycopg.conninfo import conninfo_to_dict
from rig import Cluster


class Wire:
    def __init__(self, c: Cluster) -> None:
        login = conninfo_to_dict(c.url)
        plain = socket.create_connection(("127.0.0.1", c.ports["proj1"]), timeout=20)
        plain.sendall(struct.pack("!ii", 8, 80877103))
        plain.recv(1)
        trust = ssl.create_default_context(cafile=str(login["sslrootcert"]))
        trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.file = trust.wrap_socket(plain, server_hostname="127.0.0.1").makefile("rwb")
        self.send(b"", struct.pack("!i", 3 << 16) + f"user\0{login['user']}\0\0".encode())
        self.receive()
        first = b"n=,r=0123456789abcdef"
        self.send(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + b"n,," + first)
        challenge = self.receive()[1][4:]
        nonce, salt, rounds = (part[2:] for part in challenge.split(b","))
        salted = hashlib.pbkdf2_hmac(
            "sha256", str(login["password"]).encode(), base64.b64decode(salt), int(rounds)
        )
        key, final = hmac.digest(salted, b"Client Key", "sha256"), b"c=biws,r=" + nonce
        signature = hmac.digest(
            hashlib.sha256(key).digest(), b",".join([first, challenge, final]), "sha256"
        )
        self.send(
            b"p",
            final
            + b",p="
            + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature, strict=True))),
        )
        self.replies()

    def send(self, tag: bytes, body: bytes) -> None:
        self.file.write(tag + struct.pack("!i", len(body) + 4) + body)

    def receive(self) -> tuple[bytes, bytes]:
        self.file.flush()
        tag, length = struct.unpack("!ci", self.file.read(5))
        return tag, self.file.read(length - 4)

    def replies(self) -> dict[bytes, bytes]:
        return dict(iter(self.receive, (b"Z", b"I")))
