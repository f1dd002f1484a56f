"""An argument finds its own row or none, whenever the schema changes (P24, P25, P38, P107).

Steps: send Parse, perhaps Describe, Bind and Execute of a query, a cursor or an insert. Its key is text or
binary, declared or not. It reads the present, or a position in its text, an argument or a setting, which
may commit only after Parse. Another connection changes the table before any one of those messages.
Expected: the key's row. An error is allowed only where the statement reads the changed table, was described
while it did not fit, or has bytes that two types would read differently.
CONTROL=1 changes no schema, and names only committed positions.
"""

import itertools
import os
import struct
from dataclasses import dataclass
from typing import Any

import psycopg
from rig import Cluster, run
from wire import Wire

CONTROL = os.environ.get("CONTROL") == "1"
KEY = int.from_bytes(b"0007")
CHANGES = {
    "rename": "ALTER TABLE {0} RENAME v TO name",
    "drop": "DROP TABLE {0}",
    "widen": "ALTER TABLE {0} ALTER k TYPE BIGINT",
    "replace": "ALTER TABLE {0} DROP k, ADD k DATE",
}
FORMS = {
    "query": "{0}",
    "cursor": "DECLARE c CURSOR FOR {0}",
    "insert": "INSERT INTO copied {0} RETURNING v",
}


@dataclass
class Case:
    form: str
    position: str
    is_binary: bool
    is_declared: bool
    is_described: bool
    change: str
    before: bytes

    def may_fail(self) -> bool:
        is_unsure = self.is_binary and not self.is_declared and self.change == "replace"
        spoils = self.change in ("rename", "drop") or (
            self.change == "replace" and self.is_declared
        )
        is_unfit = self.position == "argument" and spoils and self.before in b"PD"
        return not CONTROL and (
            self.position == "present" or is_unsure or (self.is_described and is_unfit)
        )


def exchange(wire: Wire, *messages: tuple[bytes, bytes]) -> dict[bytes, bytes]:
    for message in messages:
        wire.send(*message)
    if messages[-1][0] != b"Q":
        wire.send(b"S", b"")
    return dict(itertools.takewhile(lambda reply: reply[0] != b"Z", iter(wire.receive, None)))


def bind(values: list[bytes], is_first_binary: bool) -> tuple[bytes, bytes]:
    count = struct.pack("!h", len(values))
    formats = struct.pack("!hh", is_first_binary, 0)[: 2 * len(values)]
    arguments = b"".join(struct.pack("!i", len(value)) + value for value in values)
    return b"B", b"p\0s\0" + count + formats + count + arguments + b"\0\0"


def answer(db: psycopg.Connection[Any], wire: Wire, table: str, case: Case) -> dict[bytes, bytes]:
    def reached() -> int:
        return int(db.info.parameter_status("daybook.position") or "")

    db.execute(f"""CREATE TABLE {table} (id INT PRIMARY KEY, k INT, v TEXT);
        INSERT INTO {table} VALUES (1, 7, 'wrong'), (2, {KEY}, 'right')""")
    position = reached() + (8 if case.position == "future" and not CONTROL else 0)
    in_text = f"AS OF POSITION {position}"
    clause = {"text": in_text, "future": in_text, "argument": "AS OF POSITION $2"}.get(
        case.position, ""
    )
    sql = FORMS[case.form].format(f"SELECT v FROM {table} {clause} WHERE k = $1")
    steps = {
        b"P": [
            (b"C", b"Ss\0"),
            (b"P", f"s\0{sql}\0".encode() + struct.pack("!hi", 1, 23 * case.is_declared)),
        ],
        b"D": [(b"D", b"Ss\0")] if case.is_described else [(b"H", b"")],
        b"B": [],
        b"E": [(b"D", b"Pp\0"), (b"E", b"p\0\0\0\0\0")],
        b"F": [(b"Q", b"FETCH c\0")] if case.form == "cursor" else [(b"H", b"")],
    }
    setting = f"SET LOCAL daybook.as_of_position = {position}" if case.position == "setting" else ""
    replies = exchange(wire, (b"Q", f"BEGIN; {setting}\0".encode()))
    for name, messages in steps.items():
        while reached() < position and (name != b"P" or name == case.before):
            db.execute("INSERT INTO copied VALUES ('filler')")
        if name == case.before and not CONTROL:
            db.execute(CHANGES[case.change].format(table))
        if name == b"B":
            is_wide = replies.get(b"t", b"")[2:6] == struct.pack("!i", 20)
            key = KEY.to_bytes(8 if is_wide else 4) if case.is_binary else b"%d" % KEY
            messages.append(bind([key, b"%d" % position][: sql.count("$")], case.is_binary))
        if b"E" not in replies:
            replies |= exchange(wire, *messages)
    exchange(wire, (b"Q", b"ROLLBACK\0"))
    db.execute(f"DROP TABLE IF EXISTS {table}")
    return replies


def check() -> list[str]:
    positions, both = ("present", "text", "future", "argument", "setting"), (False, True)
    cases = itertools.product(FORMS, positions, both, both, both, CHANGES, (b"P", b"D", b"B", b"E"))
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE copied (v TEXT)")
        wire = Wire(c)
        for number, case in enumerate(itertools.starmap(Case, cases)):
            # The first cannot write, and the second has no row to find.
            if (case.position, case.form) == ("setting", "insert") or (
                (case.position, case.change) == ("present", "replace")
            ):
                continue
            replies = answer(db, wire, f"t{number}", case)
            if not (
                case.may_fail() if b"E" in replies else replies.get(b"D", b"").endswith(b"right")
            ):
                wrong.append(f"{case}: {replies.get(b'E') or replies.get(b'D')!r}")
    return wrong


run(check)
