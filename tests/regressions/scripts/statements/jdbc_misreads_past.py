"""JDBC, with its default settings, gives wrong values for `AS OF POSITION ?` after a column was widened.

On a statement's fifth execution JDBC names it, describes that one portal, and from then on reads binary
rows by that description. The server compares later executions with the statement's description, which JDBC
never saw. This script sends those messages itself, so that it needs no Java.
Steps: `quantity` is INTEGER 30 at one position, and BIGINT 60 at a later one. Describe the portal at the
first. Execute at the second, and then at the first again, with no Describe.
Expected: at the second, `0A000` (docs/transactions.md) or rows that fit the description. At the first, 30.
Got: at the second, eight bytes under a description that says four, which JDBC reads as 0. At the first, `0A000`.
"""

import base64
import hashlib
import hmac
import socket
import ssl
import struct

from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

INT4, INT8 = 23, 20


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

    def execute(self, position: int, describe: bool = False) -> dict[bytes, bytes]:
        self.send(b"B", b"\0S_1\0" + struct.pack("!hhhiqhh", 1, 1, 1, 8, position, 1, 1))
        if describe:
            self.send(b"D", b"P\0")
        self.send(b"E", bytes(5))
        self.send(b"S", b"")
        return self.replies()


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, quantity INT)")
        [(before,)] = db.execute("INSERT INTO rx VALUES (1, 30) RETURNING _position")
        db.execute("ALTER TABLE rx ALTER quantity TYPE BIGINT")
        [(after,)] = db.execute("UPDATE rx SET quantity = 60 RETURNING _position")

        wire, wrong = Wire(c), []
        wire.send(
            b"P",
            b"S_1\0SELECT quantity FROM rx AS OF POSITION $1 WHERE id = 1\0"
            + struct.pack("!hi", 1, INT8),
        )
        [described] = struct.unpack_from(
            "!i", wire.execute(before, describe=True)[b"T"], len(b"..quantity\0") + 6
        )
        width = {INT4: 4, INT8: 8}[described]
        for position, quantity in (after, 60), (before, 30):
            replies = wire.execute(position)
            if b"D" in replies:
                if (read := int.from_bytes(replies[b"D"][6 : 6 + width])) != quantity:
                    wrong.append(
                        f"quantity is {quantity} at position {position}, and reads as {read} with no error"
                    )
            elif position == before:
                wrong.append(
                    f"at the very position that was described, it is refused: {replies[b'E'][:90]!r}"
                )
        return wrong


run(check)
