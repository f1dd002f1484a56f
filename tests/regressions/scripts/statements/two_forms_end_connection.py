"""A client that has been told two binary forms for one text loses its connection, and no other does (P107, P108).

Steps: an unnamed or a pooled statement is described. Its column is dropped, and added with another type of the same length.
The statement is described again, and then used in each way. A pooled client moves to a new connection for every step.
Expected: 57P01 for binary values that nothing else describes, even if the projection has forgotten the first description.
Every other use is served, and the ALTER of a type warns. Got: an integer's bytes were saved as a float.
CONTROL=1 changes no type.
"""

import itertools
import os
import struct

from rig import Cluster, run
from wire import Wire

CONTROL = os.environ.get("CONTROL") == "1"
FLOAT8 = 701


class Client:
    def __init__(self, c: Cluster, is_pooled: bool) -> None:
        self.c, self.is_pooled, self.wire, self.style = c, is_pooled, Wire(c), b"ISO,  MDY"
        self.name = b"PGBOUNCER_1\0" if is_pooled else b"\0"

    def request(self, *messages: tuple[bytes, bytes]) -> str:
        for tag, body in messages:
            self.wire.send(tag, body)
        outcome = "ok"
        while (reply := self.wire.receive())[0] != b"Z":
            tag, body = reply
            if tag == b"S" and body.startswith(b"datestyle\0"):
                self.style = body.split(b"\0")[1]
            if tag == b"E":
                fields = {it[:1]: it[1:].decode() for it in body.split(b"\0")}
                outcome = fields[b"C"]
                if fields[b"S"] == "FATAL":
                    return f"FATAL {outcome}"
        return outcome

    def turn(self, sql: str, steps: str, oid: int = 0, formats: tuple[int, int] = (1, 1)) -> str:
        """In `steps`, S describes the statement, B binds it, P describes the portal, and E runs it."""
        if self.is_pooled:
            self.wire = Wire(self.c)
            assert self.request((b"Q", b"SET DateStyle='%s';\0" % self.style)) == "ok"
        count = sql.count("$")
        value = struct.pack("!d", 60) if formats[0] else b"60"
        arguments = (struct.pack("!i", len(value)) + value) * count
        bind = struct.pack("!hhh", 1, formats[0], count) + arguments
        bodies = {
            "S": (b"D", b"S" + self.name),
            "B": (b"B", b"\0" + self.name + bind + struct.pack("!hh", 1, formats[1])),
            "P": (b"D", b"P\0"),
            "E": (b"E", bytes(5)),
        }
        types = struct.pack("!h", count) + struct.pack("!i", oid) * count
        parse = (b"P", self.name + sql.encode() + b"\0" + types)
        return self.request(parse, *(bodies[it] for it in steps), (b"S", b""))


def check() -> list[str]:
    wrong, tables = [], (f"rx{n}" for n in itertools.count())
    write, read = "INSERT INTO {} VALUES ($1)", "SELECT dose FROM {}"
    ended = "ok" if CONTROL else "FATAL 57P01"
    # The name, the text, the steps before the change and in its use, how it is used, and the outcome.
    cases = [
        ("a binary argument", write, "S", "BE", {}, ended),
        ("an argument whose portal is described", write, "S", "BPE", {}, ended),
        ("a binary result", read, "S", "BE", {}, ended),
        ("a text argument", write, "S", "BE", {"formats": (0, 1)}, "ok"),
        ("a declared argument", write, "S", "BE", {"oid": FLOAT8}, "ok"),
        ("a text result", read, "S", "BE", {"formats": (1, 0)}, "ok"),
        ("a described portal", read, "S", "BPE", {}, "ok"),
        ("a statement described after Bind", read, "S", "BSE", {}, "ok"),
        ("only a portal was described before", read, "BPE", "BE", {}, "ok"),
        ("only other clients were told before", write, "", "BE", {}, "ok"),
    ]

    def expect(what: str, got: str, expected: str) -> None:
        wrong.extend([f"{what}: expected {expected}, got {got}"] * (got != expected))

    with Cluster() as c:

        def create() -> str:
            with c.connect() as db:
                db.execute(f"CREATE TABLE {(table := next(tables))} (dose bigint)")
            return table

        def change(table: str) -> None:
            if not CONTROL:
                with c.connect() as db:
                    db.execute(f"ALTER TABLE {table} DROP dose, ADD dose float8")

        for (what, text, before, steps, how, outcome), is_pooled in itertools.product(
            cases, [False, True]
        ):
            table, client, oid = create(), Client(c, is_pooled), how.get("oid", 0)
            sql = text.format(table)
            assert Client(c, is_pooled).turn(sql, "S", oid) == "ok"
            assert client.turn("SELECT 1", "S") == client.turn(sql, before, oid) == "ok"
            change(table)
            assert client.turn(sql, "S", oid) == "ok"
            expect(f"{what}, pooled: {is_pooled}", client.turn(sql, steps, **how), outcome)
            again = Client(c, is_pooled)
            assert again.turn(sql, "S", oid) == "ok"
            expect(f"{what}, on the next connection", again.turn(sql, steps, **how), "ok")

        table, client = create(), Client(c, is_pooled=False)
        with c.connect() as db:
            [(then,)] = db.execute(f"INSERT INTO {table} VALUES (1) RETURNING _position")
        change(table)
        for position in then, "":
            client.request((b"Q", f"SET daybook.as_of_position = '{position}'\0".encode()))
            expect(f"at position {position!r}", client.turn(read.format(table), "SBE"), "ok")

        table, restarted, upgraded = create(), Client(c, is_pooled=True), Client(c, is_pooled=True)
        sql = write.format(table)
        assert restarted.turn(sql, "S") == upgraded.turn(sql, "S") == "ok"
        # As a projection of 0.6.0 reports it.
        upgraded.style = b"-".join(upgraded.style.split(b"-")[:6])
        change(table)
        c.stop("proj1")
        c.start("proj1")
        c.settle()
        for what, client in ("after a restart", restarted), ("after an upgrade", upgraded):
            assert client.turn(sql, "S") == "ok"
            expect(what, client.turn(sql, "BE"), ended)

        with c.connect() as db:
            notices: list[str] = []
            db.add_notice_handler(lambda notice: notices.append(notice.message_primary or ""))
            db.execute("CREATE TABLE wide (n int, s varchar(5))")
            db.execute("ALTER TABLE wide ALTER n TYPE bigint, ALTER s TYPE text")
            if not CONTROL and [('"n"' in it, "reconnect once" in it) for it in notices] != [
                (True, True)
            ]:
                wrong.append(f"the ALTER said {notices}")
    return wrong


run(check)
