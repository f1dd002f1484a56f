"""JDBC, with its default settings, gives wrong values for `AS OF POSITION ?` after a column was widened.

On a statement's fifth execution JDBC names it, describes that one portal, and from then on reads binary
rows by that description. The server compares later executions with the statement's description, which JDBC
never saw. This script sends those messages itself, so that it needs no Java.
Steps: `quantity` is INTEGER 30 at one position, and BIGINT 60 at a later one. Describe the portal at the
first. Execute at the second, and then at the first again, with no Describe.
Expected: at the second, `0A000` (docs/transactions.md) or rows that fit the description. At the first, 30.
Got: at the second, eight bytes under a description that says four, which JDBC reads as 0. At the first, `0A000`.
"""

import struct

from rig import Cluster, run
from wire import Wire

INT4, INT8 = 23, 20


class Jdbc(Wire):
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

        wire, wrong = Jdbc(c), []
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
