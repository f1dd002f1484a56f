"""Behind PgBouncer 1.21 or later, only a stale client is refused, and only one that was told two forms is cut off (P107, P108).

This plays that PgBouncer: it shares statements, sets each client's last DateStyle, and moves clients between two connections.
Steps: two clients have a write described, whose argument and result then change type. One describes it again, and a third arrives.
Then the same for a table that has other columns under another path.
Expected: 60 is saved and read. A stale client gets 0A000, and 57P01 once it has described again. No other is ever refused, nor a statement that the change left alone.
CONTROL=1 changes nothing.
"""

import itertools
import os
import struct
from collections.abc import Iterator

from rig import Cluster, run
from wire import Wire

CONTROL = os.environ.get("CONTROL") == "1"
FORMATS = {20: "!q", 701: "!d"}
TEXTS = [
    "INSERT INTO rx (dose) VALUES ($1)",
    "SELECT dose FROM rx WHERE id = $1",
    "SELECT id FROM rx WHERE id = $1",
]


class Server(Wire):
    def __init__(self, c: Cluster) -> None:
        super().__init__(c)
        self.cluster = c
        self.style, self.prepared = b"ISO, MDY", set[str]()

    def finish(self) -> dict[bytes, bytes]:
        replies = []
        for tag, body in iter(self.receive, (b"Z", b"I")):
            replies.append((tag, body))
            if tag == b"E" and b"SFATAL\0" in body:
                Server.__init__(self, self.cluster)
                break
            if tag == b"S" and body.lower().startswith(b"datestyle\0"):
                self.style = body.split(b"\0")[1]
        return dict(replies)

    def say(self, sql: bytes) -> None:
        self.send(b"Q", sql + b"\0")
        assert b"E" not in self.finish()


class Client:
    def __init__(self, pool: Iterator[Server]) -> None:
        self.pool, self.style, self.path = pool, b"ISO,  MDY", b"public"
        self.told: dict[str, dict[bytes, bytes]] = {}

    def turn(self, sql: str, *messages: tuple[bytes, bytes]) -> dict[bytes, bytes]:
        server, name = next(self.pool), b"PGBOUNCER_%d\0" % TEXTS.index(sql)
        if server.style != self.style:
            server.say(b"SET DateStyle='%s';" % self.style)
        server.say(b"SET search_path = " + self.path)
        if sql not in server.prepared:
            server.prepared.add(sql)
            server.send(b"P", name + sql.encode() + bytes(3))
        for tag, body in [*messages, (b"S", b"")]:
            server.send(tag, body.replace(b"NAME", name))
        replies = server.finish()
        if b"SFATAL\0" not in replies.get(b"E", b""):
            self.style = server.style
        return replies

    def describe(self) -> None:
        self.told = {sql: self.turn(sql, (b"D", b"SNAME")) for sql in TEXTS}

    def ask(self, sql: str) -> str:
        told = self.told[sql]
        sixty = struct.pack(FORMATS[int.from_bytes(told[b"t"][2:])], 60)
        bind = b"\0NAME" + struct.pack("!hhhi", 1, 1, 1, 8) + sixty + struct.pack("!hh", 1, 1)
        replies = self.turn(sql, (b"B", bind), (b"E", bytes(5)))
        if b"C57P01\0" in replies.get(b"E", b""):
            return "ended"
        if b"E" in replies:
            return "stale" if b"RevalidateCachedQuery" in replies[b"E"] else str(replies[b"E"])
        if b"T" not in told:
            return "ok"
        [got] = struct.unpack(FORMATS[int.from_bytes(told[b"T"][-12:-8])], replies[b"D"][6:])
        return "ok" if got == 60 else f"read {got}"


def check() -> list[str]:
    wrong = []

    def expect(who: str, client: Client, outcome: str) -> None:
        expected = ["ok" if CONTROL else outcome] * 2 + ["ok"]
        for _ in range(2):
            if (got := [client.ask(sql) for sql in TEXTS]) != expected:
                wrong.append(f"{who}: expected {expected}, got {got}")

    with Cluster() as c, c.connect() as db:
        other = "bigint" if CONTROL else "float8"
        db.execute(f"""CREATE TABLE rx (id bigint, dose bigint); INSERT INTO rx VALUES (60, 60);
            CREATE SCHEMA north; CREATE TABLE north.rx AS SELECT id, dose::{other} FROM rx""")
        pool = itertools.cycle([Server(c), Server(c)])
        asleep, awake, fresh, roving, untold, late = (Client(pool) for _ in range(6))
        fresh.style = b"ISO, MDY"  # It logs in with its own, as JDBC does.
        for client in untold, late:
            client.turn(TEXTS[2], (b"D", b"SNAME"))
        for client in asleep, awake, roving:
            client.describe()
            expect("before any change", client, "ok")
        roving.path = b"north"
        expect("under another path", roving, "stale")
        roving.describe()
        expect("described under that path", roving, "ended")
        roving.path = b"public"
        expect("back under the first path", roving, "ended")

        if not CONTROL:
            db.execute("ALTER TABLE rx DROP dose, ADD dose float8 DEFAULT 60")
        expect("a stale client", awake, "stale")
        for who, client, outcome in [
            ("one that has described again", awake, "ended"),
            ("an old one that was told only the new form", untold, "ok"),
            ("a new one", fresh, "ok"),
        ]:
            client.describe()
            expect(who, client, outcome)
        expect("one that slept through that", asleep, "stale")
        db.execute(f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})")
        db.execute("CREATE TABLE later (id int)")
        expect("one that slept past the horizon", asleep, "stale")
        asleep.describe()
        expect("one that has described again past the horizon", asleep, "ended")
        late.describe()
        expect("an old one that was first told past the horizon", late, "ok")
        saved = db.execute("SELECT dose FROM rx UNION SELECT dose FROM north.rx").fetchall()
    return wrong + [f"60 was saved as {saved}"] * (saved != [(60,)])


run(check)
