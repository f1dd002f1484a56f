"""The promises about time. `slack` is the seconds allowed for sampling and for a busy machine."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from statistics import median

from findings import Findings, Rule
from history import History, Peak
from record import (
    GAVE_UP,
    HEALED,
    LARGEST_CLOCK_ERROR,
    LOST,
    MAINTENANCE,
    OK,
    Operation,
    is_shed_after_outcome,
)
from statements import NOTES_AT_ONCE, SYNCED_ROLES, is_phased, takes_locks

STALE_AFTER_SECONDS = 10
#: A leader's clock is held this close to the median.
TOLERANCE_SECONDS = 0.1
#: The machines' clocks may differ by 50 ms.
CLOCK_SECONDS = TOLERANCE_SECONDS + 0.05
#: Where all share one right clock, only the estimate of its origin can be off.
ONE_CLOCK_SECONDS = 0.025
#: Only a locker this brief is judged, though its lease is longer. On a busy machine a slower one may
#: have met a projection that was silent for a second, which rightly ends its locks.
BRIEF_LOCKER_SECONDS = 1.9
#: A commit may wait a second longer for each this many bytes of its entry.
BYTES_A_SECOND = 2 << 20
#: A sample that took this long shows a node that was paused or out of the client's reach.
STALLED_SECONDS = 0.5
#: These wait for every projection to apply them, or to stop answering.
_EVERYWHERE = ("advance_horizon", "revoke", "set_password", "drop_clerk")


def wait_limits(history: History, findings: Findings, slack: float) -> None:
    phases = Counter(operation.tag for operation in history.phases.values())
    for operation in history.operations:
        # The limit is for each commit. The last of a phased statement's may have failed.
        commits = 1 + phases[operation.tag] * is_phased(operation)
        limit = commits * operation.wait_limit + slack
        if operation.steps[0].name in _EVERYWHERE:
            limit += STALE_AFTER_SECONDS
        for name, params in operation.steps:
            if name == "write_notes":
                limit += NOTES_AT_ONCE * len(str(params[1])) / BYTES_A_SECOND
        late = operation.waited > limit or operation.outcome == GAVE_UP
        excused = late and any(
            sample.state == "down" or sample.ended - sample.began > STALLED_SECONDS
            for sample in history.samples_around(operation)
        )
        findings.expect(Rule.WAIT_LIMIT, not late or excused, "waited too long:", operation)


def stale_after(history: History, findings: Findings, slack: float) -> None:
    """A projection that has lost the log answers AS OF for ten seconds, and no longer."""
    for operation in history.operations:
        if operation.mode != "position" or operation.outcome not in (OK, "YD003"):
            continue
        samples = history.samples_around(operation)
        ages = [(sample.staleness_ms or 0) / 1000 for sample in samples]
        if not samples or any(sample.state != "serving" for sample in samples):
            continue
        if operation.outcome == OK:
            fresh = min(ages) <= STALE_AFTER_SECONDS + slack
            findings.expect(Rule.STALE_AFTER, fresh, "answered:", operation, samples)
        elif operation.at <= (samples[0].position or 0) and not _awaited_record(operation, slack):
            stale = ages[0] + operation.ended - samples[0].began > STALE_AFTER_SECONDS - slack
            # A synced role's record needs its own disk or the log, and a storm can take both.
            if not stale and "for the record of this statement" in operation.message:
                ran_out = operation.ended - operation.began >= 0.98 * operation.wait_limit
                stalled = ran_out and history.met_stalled_disk(operation)
                stale = stalled and not history.saw_quick_commit(operation, slack)
            findings.expect(Rule.STALE_AFTER, stale, "refused:", operation, samples[0])


def _awaited_record(operation: Operation, slack: float) -> bool:
    """A strict role's answer needs a commit, whatever its position, and other rules judge that
    wait. Any other role's needs a sync, which may take as long as the slack."""
    ran_out = operation.wait_limit < min(slack, operation.ended - operation.began)
    may_wait = operation.role not in SYNCED_ROLES or ran_out
    return may_wait and "for the record of this statement" in operation.message


def calm_periods(history: History) -> Iterator[tuple[float, float]]:
    """From the start or a healing, to the next fault. Maintenance is no fault."""
    start: float | None = min((samples[0].began for samples in history.samples.values()), default=0)
    for mark in history.marks:
        if mark.kind == HEALED:
            start = mark.time if start is None else start
        elif mark.kind != MAINTENANCE and start is not None:
            yield start, mark.time
            start = None
    if start is not None:
        yield start, math.inf


def available(history: History, findings: Findings, slack: float) -> None:
    """Without a fault nothing times out, and every projection answers at the end."""
    operations = history.operations
    for healed, until in calm_periods(history):
        first = bisect_left(operations, healed + 1 + slack, key=lambda o: o.began)
        for operation in operations[first : bisect_left(operations, until, key=lambda o: o.began)]:
            if operation.ended < until and operation.wait_limit > slack:
                answered = operation.outcome not in ("YD003", "40003")
                excused = not answered and _met_a_late_repair(history, operation)
                findings.expect(Rule.AVAILABLE, answered or excused, "with no fault:", operation)
    for operation in filter(_is_final_read, operations):
        findings.expect(Rule.AVAILABLE, operation.outcome == OK, "at the end:", operation)


def connections(history: History, findings: Findings, slack: float) -> None:
    """A connection that has met no fault and no planned work is not closed, nor shed."""
    moments = [mark.time for mark in history.marks]
    for operation in history.operations:
        since = bisect_left(moments, operation.connected - 1 - slack)
        calm = since == 0 or history.marks[since - 1].kind == HEALED
        if operation.connected and calm and since == bisect_left(moments, operation.ended):
            kept = operation.outcome not in (LOST, "57P01") and not is_shed_after_outcome(operation)
            kept = kept or history.may_be_damaged(replace(operation, began=operation.connected))
            findings.expect(Rule.CONNECTION, kept, "closed with no fault:", operation)


def entry_times(history: History, findings: Findings, one_clock: bool) -> None:
    """An entry's time lies between its request and its answer, whatever one clock says.

    The recorder's clock has an origin of its own, which the quickest writes give away.
    """
    writes = [
        (history.chain.times[position] / 1e6, write)
        for position, write in history.writes.items()
        if write.outcome == OK
    ]
    quickest = sorted(writes, key=lambda pair: pair[1].ended - pair[1].began)[:1000]
    origin = median([time - (write.began + write.ended) / 2 for time, write in quickest] or [0])
    slack = ONE_CLOCK_SECONDS if one_clock else CLOCK_SECONDS
    for time, write in writes:
        ahead, behind = time - origin - write.ended, write.began - (time - origin)
        error, sign = max((ahead, 1), (behind, -1))
        is_true = error <= slack or error <= _room_among_wrong_clocks(history, write, sign)
        findings.expect(Rule.ENTRY_TIME, is_true, f"{error:.3f} s off:", write)


def _room_among_wrong_clocks(history: History, write: Operation, sign: int) -> float:
    """Only a majority that errs that way takes entry times along. They never fall, so it lingers."""
    since = write.began - LARGEST_CLOCK_ERROR - CLOCK_SECONDS
    errors = [
        [0, *(sign * mark.clock_error for mark in history.marks_on(name, since, write.ended))]
        for name in history.log_names
    ]
    if not any(map(any, errors)):
        return 0
    return median(map(max, errors)) + TOLERANCE_SECONDS + ONE_CLOCK_SECONDS


def bystanders(history: History, findings: Findings, slack: float) -> None:
    """While one node is at fault, and as it returns, nothing times out on the other projections."""
    operations, calm = history.operations, list(calm_periods(history))
    addresses = {s.name: s.address for samples in history.samples.values() for s in samples}
    for mark in (mark for mark in history.marks if mark.alone):
        healed, until = next(((s, e) for s, e in calm if s > mark.time), (mark.time, mark.time))
        first, end = (
            bisect_left(operations, moment, key=lambda o: o.began)
            for moment in (mark.time, healed + 1 + slack)
        )
        for operation in operations[first:end]:
            elsewhere = operation.address != addresses.get(mark.alone)
            if elsewhere and operation.ended < until and operation.wait_limit > slack:
                answered = operation.outcome not in ("YD003", "40003", GAVE_UP)
                excused = not answered and _met_a_late_repair(history, operation)
                findings.expect(Rule.BYSTANDER, answered or excused, "during", mark, operation)


def queues(history: History, findings: Findings, slack: float) -> None:
    """Within its lease and one term, a transaction that locks loses only by a deadlock."""
    terms = Peak((s.ended, s.term) for group in history.samples.values() for s in group if s.term)
    calm = list(calm_periods(history))
    for operation in filter(takes_locks, history.operations):
        began, ended = operation.began - 1 - slack, operation.ended + 1
        undisturbed = any(healed < began and ended < until for healed, until in calm)
        brief = operation.ended - operation.began < BRIEF_LOCKER_SECONDS
        if undisturbed and brief and terms.before(began) == terms.before(ended):
            rows = {*operation.steps[0].params, *(params[0] for _, params in operation.steps)}
            deadlocked = len(rows) > 1 and "deadlock" in operation.message
            kept = operation.outcome != "40001" or deadlocked
            findings.expect(Rule.QUEUE, kept, "lost its turn:", operation)


def _met_a_late_repair(history: History, operation: Operation) -> bool:
    """Damage outlasts the healing, and the rebuild that mends it cuts off writes in flight."""
    repairing = any(
        sample.state == "recovering" and (sample.refilling or "damaged" in (sample.problem or ""))
        for sample in history.samples_around(operation)
    )
    return operation.outcome == "40003" and repairing and history.may_be_damaged(operation)


def _is_final_read(operation: Operation) -> bool:
    return operation.steps[0].name in ("all_accounts", "all_notes")
