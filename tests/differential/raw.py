"""The protocol message by message, since libpq cannot name a portal."""

import base64
import hashlib
import hmac
import os
import socket
import ssl
import struct

from psycopg.conninfo import conninfo_to_dict

ASK_TLS = struct.pack("!ii", 8, 80877103)


def message(tag: bytes, body: bytes = b"") -> bytes:
    return tag + struct.pack("!i", len(body) + 4) + body


def texts(*parts: str) -> bytes:
    return b"".join(part.encode() + b"\0" for part in parts)


def query(sql: str) -> bytes:
    return message(b"Q", texts(sql))


def bind(portal: str, sql: str) -> bytes:
    """Parses the unnamed statement too."""
    return message(b"P", texts("", sql) + bytes(2)) + message(b"B", texts(portal, "") + bytes(6))


def execute(portal: str, limit: int) -> bytes:
    return message(b"E", texts(portal) + struct.pack("!i", limit))


def close(portal: str) -> bytes:
    return message(b"C", b"P" + texts(portal))


SYNC = message(b"S")


class Raw:
    def __init__(self, url: str) -> None:
        given = {name: str(value) for name, value in conninfo_to_dict(url).items()}
        if given["host"].startswith("/"):
            self.socket = socket.socket(socket.AF_UNIX)
            self.socket.connect(f"{given['host']}/.s.PGSQL.5432")
        else:
            plain = socket.create_connection((given["host"], int(given["port"])))
            plain.sendall(ASK_TLS)
            assert plain.recv(1) == b"S"
            trust = ssl.create_default_context(cafile=given["sslrootcert"])
            self.socket = trust.wrap_socket(plain, server_hostname=given["host"])
        self.input = self.socket.makefile("rb")
        startup = texts("user", given["user"], "database", given["dbname"], "")
        self.socket.sendall(message(b"", struct.pack("!hh", 3, 0) + startup))
        if self.receive()[1] != bytes(4):
            self.prove(given["password"])
        self.ask(b"")

    def prove(self, password: str) -> None:
        first = b"n=,r=" + base64.b64encode(os.urandom(18))
        opening = texts("SCRAM-SHA-256") + struct.pack("!i", len(first) + 3) + b"n,," + first
        self.socket.sendall(message(b"p", opening))
        challenge = self.receive()[1][4:]
        nonce, salt, rounds = (part[2:] for part in challenge.split(b","))
        salted = hashlib.pbkdf2_hmac(
            "sha256", password.encode(), base64.b64decode(salt), int(rounds)
        )
        key, final = hmac.digest(salted, b"Client Key", "sha256"), b"c=biws,r=" + nonce
        signed = b",".join([first, challenge, final])
        signature = hmac.digest(hashlib.sha256(key).digest(), signed, "sha256")
        proof = bytes(a ^ b for a, b in zip(key, signature, strict=True))
        self.socket.sendall(message(b"p", final + b",p=" + base64.b64encode(proof)))

    def receive(self) -> tuple[bytes, bytes]:
        tag, length = struct.unpack("!ci", self.input.read(5))
        return tag, self.input.read(length - 4)

    def ask(self, request: bytes) -> list[str]:
        """The rows, tags and errors up to ReadyForQuery, and the status that it gives."""
        self.socket.sendall(request)
        words: list[str] = []
        while True:
            tag, body = self.receive()
            if tag == b"E":
                words += [f"error {f[1:].decode()}" for f in body.split(b"\0") if f[:1] == b"C"]
            elif tag in (b"C", b"D", b"s", b"Z"):
                shown = body[6:] if tag == b"D" else body.rstrip(b"\0")
                words.append(f"{tag.decode()} {shown.decode()}")
            if tag == b"Z":
                return words

    def hang_up(self) -> None:
        self.input.close()
        self.socket.close()
