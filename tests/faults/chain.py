"""Decodes the log as docs/formats.md specifies it, and recomputes its chain."""

import hashlib
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from findings import Findings, Rule
from merkle import Tree, leaf
from record import LogRow

GENESIS, ROSTER, LINK, TRANSACTION = range(4)
#: By the entry's version.
SALT_BYTES = {1: 0, 2: 12}
#: No key comes before it, so it is an entry's first write if it is there at all.
HORIZON_KEY = bytes(4) + b"horizon"


@dataclass(slots=True)
class Entry:
    position: int
    time: int
    kind: int
    actor: str
    request_id: str
    reason: str
    salt: bytes
    #: Where it moves the horizon to, if it does.
    horizon: int | None
    #: Whether it has no writes.
    empty: bool


class _Reader:
    def __init__(self, data: bytes) -> None:
        self._data, self._at = data, 0

    def ended(self) -> bool:
        return self._at == len(self._data)

    def take(self, count: int) -> bytes:
        self._at += count
        if self._at > len(self._data):
            raise ValueError("the entry ends early")
        return self._data[self._at - count : self._at]

    def varint(self) -> int:
        value = shift = 0
        while (byte := self.take(1)[0]) & 0x80:
            value, shift = value | (byte & 0x7F) << shift, shift + 7
        return value | byte << shift

    def text(self) -> str:
        return self.take(self.varint()).decode()


def decode(data: bytes) -> Entry:
    reader = _Reader(data)
    version = reader.take(1)[0]
    if version not in SALT_BYTES:
        raise ValueError("the entry's version is not 1 or 2")
    salt = reader.take(SALT_BYTES[version])
    position, _term = reader.varint(), reader.varint()
    time, kind = int.from_bytes(reader.take(8), "little", signed=True), reader.take(1)[0]
    if kind == GENESIS:
        reader.take(16)
        reader.take(8 * reader.varint())
    elif kind == ROSTER:
        for _ in range(reader.varint()):
            reader.take(8 * reader.take(1)[0])
    elif kind == LINK:
        reader.take(8)
        reader.varint()
    elif kind == TRANSACTION:
        reader.varint()
        reader.varint()
    actor, request_id, reason, horizon = reader.text(), reader.text(), reader.text(), None
    empty = reader.ended()
    if not empty and reader.take(1) and reader.take(reader.varint()) == HORIZON_KEY:
        horizon = int.from_bytes(reader.take(reader.varint()), "big")
    return Entry(position, time, kind, actor, request_id, reason, salt, horizon, empty)


def extend(previous: bytes, data: bytes) -> bytes:
    return hashlib.sha256(previous + leaf(data)).digest()


class Chain:
    """The log at the end of the run. Lists are indexed by position."""

    def __init__(self, rows: Iterable[LogRow], findings: Findings) -> None:
        digest = bytes(32)
        self.hashes, self.times = [digest.hex()], [0]
        #: Clients' entries, by the name that the client gave its write.
        self.tagged: dict[str, list[Entry]] = defaultdict(list)
        #: Entries that write nothing, and only prove that a client's locks held.
        self.blank: list[Entry] = []
        #: The horizon that each of these positions set.
        self.horizons: dict[int, int] = {}
        self.tree = Tree()
        salts = {b""}
        for row in rows:
            data = bytes.fromhex(row.bytes)
            digest, entry = extend(digest, data), decode(data)
            findings.expect(
                Rule.CHAIN,
                digest.hex() == row.hash
                and row.position == entry.position == len(self.hashes)
                and row.time == entry.time >= self.times[-1]
                and (row.actor, row.request_id) == (entry.actor, entry.request_id),
                "an entry does not follow from the one before:",
                entry,
            )
            if entry.kind != GENESIS:
                findings.expect(Rule.SALTED, entry.salt not in salts, "no salt of its own:", entry)
                salts.add(entry.salt)
            digest = bytes.fromhex(row.hash)
            self.hashes.append(row.hash)
            self.times.append(entry.time)
            self.tree.leaves.append(leaf(data))
            if entry.horizon is not None:
                self.horizons[entry.position] = entry.horizon
            if entry.kind == TRANSACTION and entry.actor and entry.empty and not entry.reason:
                self.blank.append(entry)
            elif entry.kind == TRANSACTION and entry.actor:
                self.tagged[entry.request_id or entry.reason].append(entry)
        self.end = len(self.hashes) - 1

    def hash(self, position: int) -> str | None:
        return self.hashes[position] if position <= self.end else None
