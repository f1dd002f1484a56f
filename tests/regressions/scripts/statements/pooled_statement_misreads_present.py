"""JDBC has a query described under `SET LOCAL daybook.as_of_position`. PgBouncer 1.21 or later then prepares it on another
connection, and runs it on the present with no Describe. This sends those messages itself.
The description must get `0A000`, or the row must fit it. With its position in the text the query works.
`CONTROL=1` stays on one connection.
"""

import os
import struct

from rig import Cluster, run
from wire import Wire

QUERY = b"SELECT * FROM rx WHERE id = 1"


class Pooled(Wire):
    def __init__(self, c: Cluster, query: bytes = QUERY) -> None:
        super().__init__(c)
        self.send(b"P", b"PGBOUNCER_1\0" + query + b"\0" + bytes(2))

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


def is_refused(replies: dict[bytes, bytes]) -> bool:
    return b"C0A000\0" in replies.get(b"E", b"")


def read(told: dict[bytes, bytes], replies: dict[bytes, bytes]) -> tuple[int, str]:
    row = dict(zip(names(told[b"T"]), cells(replies[b"D"]), strict=True))
    return int.from_bytes(row["quantity"][:4]), row["morning"].decode()


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, quantity int, note text, morning text)")
        [(before,)] = db.execute("INSERT INTO rx VALUES (1, 30, '', '5 mg') RETURNING _position")
        db.execute("ALTER TABLE rx ALTER quantity TYPE bigint, DROP note, ADD evening text")
        db.execute("UPDATE rx SET quantity = 60, evening = '20 mg'")

        wrong = []
        for of_portal in True, False:
            first = Pooled(c)
            first.say(f"BEGIN; SET LOCAL daybook.as_of_position = {before}")
            if of_portal:
                told = first.execute(describe=True)
            else:
                first.say("ROLLBACK; DEALLOCATE ALL")
                first.say(f"BEGIN; SET LOCAL daybook.as_of_position = {before}")
                first.send(b"P", b"PGBOUNCER_1\0" + QUERY + b"\0" + bytes(2))
                first.send(b"D", b"SPGBOUNCER_1\0")
                first.send(b"S", b"")
                told = first.finish()
            first.say("COMMIT")
            replies = (first if os.environ.get("CONTROL") else Pooled(c)).execute()
            if is_refused(told) or is_refused(replies):
                continue
            if (row := read(told, replies)) != (60, "5 mg"):
                wrong.append(f"(60, '5 mg') reads as {row}, with no error")

        dated = QUERY.replace(b"rx", f"rx AS OF POSITION {before}".encode())
        row = read(Pooled(c, dated).execute(describe=True), Pooled(c, dated).execute())
        return wrong + [f"with its position in the text, it reads {row}"] * (row != (30, "5 mg"))


run(check)
