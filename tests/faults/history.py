"""A record, indexed for the questions that the rules ask of it."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable
from itertools import accumulate, pairwise

from chain import Chain
from findings import Findings
from record import (
    DAMAGE,
    FAILING_DISK,
    GAVE_UP,
    HEALED,
    LOST,
    OK,
    SPARING_DISKS,
    STALL,
    Mark,
    Operation,
    Record,
    Sample,
)
from statements import is_phased

IO_ERROR = "Input/output error"
#: After these a write may or may not have committed.
UNKNOWN = {LOST, GAVE_UP, "40003", "57P01"}
#: These depend on the rows, so the model must give them too.
DATA_ERRORS = {
    "23502",
    "23503",
    "23505",
    "23514",
    "42701",
    "42703",
    "42704",
    "42710",
    "42P07",
    "55000",
}


class Peak:
    """The greatest value that was reported before a given moment."""

    def __init__(self, reports: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(reports)
        self._moments = [moment for moment, _ in ordered]
        self._peaks = [0, *accumulate((value for _, value in ordered), max)]

    def before(self, moment: float) -> int:
        return self._peaks[bisect_left(self._moments, moment)]


class History:
    def __init__(self, record: Record, findings: Findings) -> None:
        self.chain = Chain(record.log, findings)
        self.operations = sorted(record.operations, key=lambda operation: operation.began)
        self.marks = sorted(record.marks, key=lambda mark: mark.time)
        self.reads, self.logins = record.reads, record.logins
        #: Each write's attempts, earliest first.
        self.attempts: dict[str, list[Operation]] = defaultdict(list)
        for operation in self.operations:
            if operation.tag:
                self.attempts[operation.tag].append(operation)
        #: Each address's samples, earliest first.
        self.samples: dict[str, list[Sample]] = defaultdict(list)
        for sample in sorted(record.samples, key=lambda sample: sample.began):
            self.samples[sample.address].append(sample)
        self.log_names = {s.name for s in record.samples if s.name.startswith("log")}
        #: The entries of statements that take several. They change no row.
        self.phases = {
            entry.position: attempts[0]
            for tag, attempts in self.attempts.items()
            if is_phased(attempts[0])
            for entry in self.chain.tagged.pop(tag, [])
        }
        #: The first attempt at the write that the log has at each position, in log order.
        self.writes = {
            entries[0].position: self.attempts[tag][0]
            for tag, entries in self.chain.tagged.items()
            if tag in self.attempts
        }
        #: Positions that some node had shown to be committed.
        self.known = Peak(
            [(o.ended, o.position) for o in self.operations if o.outcome == OK]
            + [(s.ended, s.position) for s in record.samples if s.position]
        )
        self._unsent = Peak((-o.began, self.chain.end + 1 - p) for p, o in self.writes.items())
        moves = [(p, int(o.steps[0].params[0])) for p, o in self.logged("advance_horizon")]
        moves += self.chain.horizons.items()
        self._horizons = Peak(moves)
        self._horizon_values = sorted({0, *(horizon for _, horizon in moves)})
        #: Horizons that `advance_horizon` had reported to be in force everywhere.
        self.promised_horizon = Peak(
            (o.ended, int(o.steps[0].params[0])) for o in self.acknowledged("advance_horizon")
        )

    def logged(self, *names: str) -> list[tuple[int, Operation]]:
        return [(p, o) for p, o in self.writes.items() if o.steps[0].name in names]

    def acknowledged(self, name: str) -> list[Operation]:
        return [o for o in self.operations if o.steps[0].name == name and o.outcome == OK]

    def ceiling(self, moment: float) -> int:
        """The most that can have committed by then: all before the first write not yet sent."""
        return self.chain.end - self._unsent.before(-moment)

    def horizons(self, operation: Operation) -> list[int]:
        """The horizons that may have governed it, lowest first."""
        low = self.promised_horizon.before(operation.began)
        high = max(low, self._horizons.before(self.ceiling(operation.ended) + 1))
        values = self._horizon_values
        return values[bisect_left(values, low) : bisect_right(values, high)] or [low]

    def oldest_needed(self, operation: Operation) -> int | None:
        """The past position that it names, if any."""
        name, params = operation.steps[0]
        if operation.mode == "time":
            return bisect_right(self.chain.times, operation.at) - 1
        if operation.mode == "position":
            return operation.at
        if name in ("diff", "changes", "place_hold"):
            return int(params[1 if name == "place_hold" else 0])
        return None

    def samples_around(self, operation: Operation) -> list[Sample]:
        """Its projection's samples, from the last that ended before it to the first after it."""
        samples = self.samples[operation.address]
        first = bisect_left(samples, operation.began, key=lambda sample: sample.ended)
        last = bisect_right(samples, operation.ended, key=lambda sample: sample.began)
        return samples[max(0, first - 1) : last + 1]

    def saw_recovery(self, operation: Operation) -> bool:
        """Whether its projection reported `recovering` while it was under way."""
        return any(sample.state == "recovering" for sample in self.samples_around(operation))

    def disk_was_hurt(self, name: str, start: float, end: float) -> bool:
        """Whether a fault on that node's disk was under way at some moment in between."""
        return bool(self.faults_on(name, start, end) - SPARING_DISKS)

    def disk_was_lost(self, name: str, start: float, end: float) -> bool:
        """The same, for one that emptied it or brought back an old one."""
        return bool(self.faults_on(name, start, end) - {*SPARING_DISKS, DAMAGE})

    def marks_on(self, name: str, start: float, end: float) -> list[Mark]:
        """The faults that named that node, and were under way at some moment in between."""
        ends = [mark.time for mark in self.marks if mark.kind == HEALED and mark.time < start]
        since = ends[-1] if ends else 0
        return [mark for mark in self.marks if name in mark.nodes and since < mark.time < end]

    def faults_on(self, name: str, start: float, end: float) -> set[str]:
        return {mark.kind for mark in self.marks_on(name, start, end)}

    def _faults_met(self, operation: Operation) -> set[str]:
        names = {sample.name for sample in self.samples[operation.address] if sample.name}
        faults = (self.faults_on(name, operation.began, operation.ended) for name in names)
        return {kind for kinds in faults for kind in kinds}

    def met_stalled_disk(self, operation: Operation) -> bool:
        return bool({STALL, FAILING_DISK} & self._faults_met(operation))

    def met_failing_disk(self, operation: Operation) -> bool:
        return FAILING_DISK in self._faults_met(operation)

    def failed_with_its_disk(self, sample: Sample) -> bool:
        is_failing = FAILING_DISK in self.faults_on(sample.name, sample.began, sample.ended)
        return is_failing and IO_ERROR in (sample.problem or "")

    def saw_disk_fail(self, operation: Operation) -> bool:
        """Whether its projection reported that, or was stopped before it could be asked."""
        return self.met_failing_disk(operation) and any(
            sample.state == "down" or sample.state == "failed" and self.failed_with_its_disk(sample)
            for sample in self.samples_around(operation)
        )

    def saw_quick_commit(self, operation: Operation, slack: float) -> bool:
        """Whether a later write went through its projection, and returned `slack` before it did."""
        first, end = (
            bisect_left(self.operations, moment, key=lambda o: o.began)
            for moment in (operation.began, operation.ended)
        )
        return any(
            other.address == operation.address
            and other.outcome == OK
            and self.writes.get(other.position) is other
            and other.ended < operation.ended - slack
            for other in self.operations[first:end]
        )

    def may_be_damaged(self, operation: Operation) -> bool:
        """Whether its projection had a file damaged, and has not been seen to mend it since."""
        samples = [s for s in self.samples[operation.address] if s.ended < operation.began]
        names = {sample.name for sample in samples}
        refilled = max((sample.began for sample in samples if sample.refilling), default=0)
        repairs = [
            (sample.ended, sample.repaired - before.repaired)
            for before, sample in pairwise(samples)
            if sample.repaired > before.repaired and sample.ended > refilled
        ]
        marks = [
            (mark.time, mark.kind)
            for mark in self.marks
            if names & set(mark.nodes) and refilled < mark.time < operation.ended
        ]
        files = 0
        for _, what in sorted([*repairs, *marks], key=lambda pair: pair[0]):
            if isinstance(what, int):
                files = max(0, files - what)
            elif what == DAMAGE:
                files += 1
            elif what not in SPARING_DISKS:
                files *= 2  # A copy of the folder may be taken now, and put back after the repair.
        return files > 0
