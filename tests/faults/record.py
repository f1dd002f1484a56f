"""The record of a run: what was sent, what came back, what nodes said, and what was broken.

A record is a folder of JSON lines. All times in it are seconds on the recording machine's
monotonic clock, so nothing depends on the nodes' clocks.
"""

import gzip
import hashlib
import json
import sys
import threading
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import astuple, dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

VERSION = 1
OK = "ok"
#: The connection broke, or the client stopped waiting.
LOST, GAVE_UP = "lost", "gave-up"
#: The client chose to roll back.
ROLLED_BACK = "rolled-back"

Value = int | str


class Step(NamedTuple):
    """A statement of `statements.STATEMENTS`, with its parameters."""

    name: str
    params: Sequence[Value] = ()


@dataclass(slots=True)
class Operation:
    """One attempt at one transaction or read."""

    steps: list[Step]
    #: "batch" is one round trip. "interactive" has one for each step, between BEGIN and COMMIT.
    style: str = "batch"
    #: "fresh", "token", "position" or "time", with the position or the microseconds in `at`.
    mode: str = "fresh"
    at: int = 0
    #: A write's unique name. It is sent as the reason, and as the request id if `named`.
    tag: str = ""
    named: bool = False
    role: str = "admin"
    address: str = ""
    wait_limit: float = 0
    began: float = 0
    ended: float = 0
    #: The longest round trip.
    waited: float = 0
    #: OK, LOST, GAVE_UP, ROLLED_BACK or an SQLSTATE.
    outcome: str = ""
    message: str = ""
    #: One `summarize` for each step that was answered.
    results: list[str] = field(default_factory=list)
    #: The parameter `daybook.position` after a success.
    position: int = 0
    #: When its connection began to be made.
    connected: float = 0

    @property
    def committing(self) -> bool:
        """Whether the client got as far as asking for the commit."""
        return self.style == "batch" or len(self.results) == len(self.steps)


@dataclass(slots=True)
class Sample:
    """One request for a node's /health. `state` is "down" if there was no answer."""

    address: str
    began: float
    ended: float
    state: str = "down"
    name: str = ""
    #: A projection's applied position, or a log replica's commit position.
    position: int | None = None
    hash: str | None = None
    durable: int | None = None
    durable_hash: str | None = None
    staleness_ms: int | None = None
    apply_rate: int | None = None
    problem: str | None = None
    copying: bool = False
    #: How far a projection has come, even while it does not serve.
    replayed: int | None = None
    term: int | None = None
    pid: int | None = None
    #: How many files the projection had been seen to repair, over all of its processes.
    repaired: int = 0

    @property
    def refilling(self) -> bool:
        """Whether a projection is copying a peer, or filling an empty store."""
        return self.copying or (self.state == "recovering" and self.durable is None)


@dataclass(slots=True)
class Login:
    """One attempt to log in as the clerk. The outcome is OK, "28P01", or LOST for any other."""

    address: str
    password: str
    began: float
    ended: float
    outcome: str


@dataclass(slots=True)
class Mark:
    """Faults of `kind` begin on `nodes`; or, if `kind` is HEALED, all faults have ended."""

    time: float
    kind: str
    nodes: list[str]
    #: The only node that is at fault, if the others' clients must not notice.
    alone: str = ""
    #: For WRONG_CLOCK, the seconds that their clocks are ahead.
    clock_error: float = 0


HEALED = "healed"
#: Planned work, during which nothing but a dropped connection is excused.
MAINTENANCE = "maintenance"
#: A file is damaged. The node may find that out long after the healing.
DAMAGE = "damage"
#: The nodes lose what they had not synced, and nothing else.
POWER_LOSS = "power-loss"
#: Faults that overlap.
STORM = "storm"
#: The nodes' disks are slow or full, and lose nothing.
STALL = "stall"
#: The nodes' clocks are wrong, by up to `LARGEST_CLOCK_ERROR` seconds.
WRONG_CLOCK, LARGEST_CLOCK_ERROR = "wrong-clock", 0.3
#: The nodes' syncs fail.
FAILING_DISK = "failing-disk"
#: The kinds that name nodes, and leave them all that they have synced.
SPARING_DISKS = {POWER_LOSS, STALL, WRONG_CLOCK, FAILING_DISK}


@dataclass(slots=True)
class LogRow:
    """A row of daybook.log, read after the run. Time is in microseconds, and bytes are hex."""

    position: int
    time: int
    actor: str
    request_id: str
    bytes: str
    hash: str


@dataclass(slots=True)
class ReadRow:
    """A row of daybook.reads about a traced read, read after the run."""

    trace: str
    role: str
    projection: str
    position: int
    #: The ends of a gap: its projection's times, moved to the recorder's monotonic clock.
    began: float = 0
    ended: float = 0
    #: The position of the entry that holds it.
    entry: int = 0
    #: What a gap says of itself.
    cause: str = ""


@dataclass
class Record:
    operations: list[Operation]
    samples: list[Sample]
    marks: list[Mark]
    log: Iterable[LogRow]
    reads: list[ReadRow]
    logins: list[Login]


def summarize(count: int, rows: Iterable[Iterable[str | None]]) -> str:
    """A statement's row count and its rows' text, or a digest of that if it is long."""
    text = ";".join("|".join("\\N" if cell is None else cell for cell in row) for row in rows)
    if len(text) > 120:
        text = f"{text[:40]}...{hashlib.sha256(text.encode()).hexdigest()[:24]}"
    return f"{count}:{text}"


class Writer:
    """One file of a record. Threads may share it."""

    def __init__(self, folder: Path, name: str) -> None:
        self._file = gzip.open(folder / f"{name}.jsonl.gz", "xt", compresslevel=1)  # noqa: SIM115
        self._file.write(json.dumps({"version": VERSION}) + "\n")
        self._lock = threading.Lock()

    def write(self, item: Operation | Sample | Login | LogRow | ReadRow) -> None:
        line = json.dumps([getattr(item, name) for name in item.__dataclass_fields__]) + "\n"
        with self._lock:
            self._file.write(line)

    def close(self) -> None:
        with self._lock:
            self._file.close()


def add_mark(folder: Path, mark: Mark) -> None:
    with (folder / "marks.jsonl").open("a") as file:
        file.write(json.dumps(astuple(mark)) + "\n")


def _lines(folder: Path, prefix: str) -> Iterator[list[Any]]:
    for path in sorted(folder.glob(f"{prefix}*.jsonl.gz")):
        with gzip.open(path, "rt") as file:
            if json.loads(next(file)) != {"version": VERSION}:
                raise ValueError(f"{path} is not a record of version {VERSION}")
            for line in file:
                yield [sys.intern(x) if isinstance(x, str) else x for x in json.loads(line)]


def load(folder: Path) -> Record:
    """Reads a record. Its log is streamed, and can be gone through once."""
    marks = folder / "marks.jsonl"
    lines = marks.read_text().splitlines() if marks.exists() else []
    return Record(
        operations=[
            Operation([Step(sys.intern(name), params) for name, params in steps], *rest)
            for steps, *rest in _lines(folder, "operations")
        ],
        samples=[Sample(*line) for line in _lines(folder, "samples")],
        marks=[Mark(*json.loads(line)) for line in lines],
        log=(LogRow(*line) for line in _lines(folder, "log")),
        reads=[ReadRow(*line) for line in _lines(folder, "reads")],
        logins=[Login(*line) for line in _lines(folder, "clerk")],
    )


def is_shed_after_outcome(operation: Operation) -> bool:
    """Whether its 40003 takes the place of a 57P01, which would have said that its id was free."""
    has_outcome = operation.named and operation.message.startswith("the request has an outcome")
    return operation.outcome == "40003" and has_outcome and "SQLSTATE 57P01" in operation.message
