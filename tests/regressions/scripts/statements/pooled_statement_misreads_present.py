"""JDBC has a query described under `SET LOCAL daybook.as_of_position`. PgBouncer 1.21 or later then prepares it on another
connection, and runs it on the present with no Describe. This sends those messages itself.
The row must fit the description, or get `0A000`. `CONTROL=1` stays on one connection.
"""

import os
import struct

from rig import Cluster, run
from wire import Wire

QUERY = b"SELECT * FROM rx WHERE id = 1"


class Pooled(Wire):
    def __init__(self, c: Cluster) -> None:
        super().__init__(c)
        self.send(b"P", b"PGBOUNCER_1\0" + QUERY + b"\0" + bytes(2))

    def say(self, sql: str) -> None:
        self.send(b"Q", sql.encode() + b"\0")
        self.finish()

    def finish(self) -> dict[bytes, bytes]:
        replies = {}
        while b"Z" not in replies:
            replies.update([self.receive()])
        return replies

    def execute(self, describe: bool = False) -> dict[bytes, bytes]:
        self.send(b"B", b"\0PGBOUNCER_1\0" + struct.pack("!hhhh", 0, 0, 1, 1))
        if describe:
            self.send(b"D", b"P\0")
        self.send(b"E", bytes(5))
        self.send(b"S", b"")
        return self.finish()


def names(description: bytes) -> list[str]:
    found, rest = [], description[2:]
    while rest:
        name, rest = rest.split(b"\0", 1)
        found.append(name.decode())
        rest = rest[18:]
    return found


def cells(row: bytes) -> list[bytes]:
    found, rest = [], row[2:]
    while rest:
        end = 4 + int.from_bytes(rest[:4])
        found.append(rest[4:end])
        rest = rest[end:]
    return found


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, quantity int, note text, morning text)")
        [(before,)] = db.execute("INSERT INTO rx VALUES (1, 30, '', '5 mg') RETURNING _position")
        db.execute("ALTER TABLE rx ALTER quantity TYPE bigint, DROP note, ADD evening text")
        db.execute("UPDATE rx SET quantity = 60, evening = '20 mg'")

        first = Pooled(c)
        first.say(f"BEGIN; SET LOCAL daybook.as_of_position = {before}")
        described = names(first.execute(describe=True)[b"T"])
        first.say("COMMIT")
        replies = (first if os.environ.get("CONTROL") else Pooled(c)).execute()
        if b"C0A000\0" in replies.get(b"E", b""):
            return []
        row = dict(zip(described, cells(replies[b"D"]), strict=True))
        read = int.from_bytes(row["quantity"][:4]), row["morning"].decode()
        return [] if read == (60, "5 mg") else [f"(60, '5 mg') reads as {read}, with no error"]


run(check)
