"""The promises about time. `slack` is the seconds allowed for sampling and for a busy machine."""

import math
from bisect import bisect_left
from collections.abc import Iterator

from findings import Findings, Rule
from history import History
from record import GAVE_UP, HEALED, MAINTENANCE, OK, Operation, Sample
from statements import NOTES_AT_ONCE

STALE_AFTER_SECONDS = 10
#: A commit may wait a second longer for each this many bytes of its entry.
BYTES_A_SECOND = 2 << 20
#: A sample that took this long shows a node that was paused or out of the client's reach.
STALLED_SECONDS = 0.5
#: A projection is current if it has all that was shown anywhere this long before.
IN_FLIGHT_SECONDS = 0.1


def wait_limits(history: History, findings: Findings, slack: float) -> None:
    for operation in history.operations:
        limit = operation.wait_limit + slack
        if operation.steps[0].name in ("advance_horizon", "revoke"):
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
        elif operation.at <= (samples[0].position or 0):
            stale = ages[0] + operation.ended - samples[0].began > STALE_AFTER_SECONDS - slack
            findings.expect(Rule.STALE_AFTER, stale, "refused:", operation, samples[0])


def _calm_periods(history: History) -> Iterator[tuple[float, float]]:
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


def _is_current(history: History, sample: Sample) -> bool:
    shown = history.known.before(sample.began - IN_FLIGHT_SECONDS)
    return sample.state == "serving" and (sample.position or 0) >= shown


def _bound(history: History, samples: list[Sample], healed: float) -> float:
    """1 s + B / (A - w), from one projection's samples up to the moment that is judged."""
    last = samples[-1]
    had = next((s for s in reversed(samples) if s.ended < healed and s.durable is not None), None)
    kept = 0
    if had and not history.disk_was_hurt(had.name, had.began, healed):
        kept = had.durable or 0
    shown = history.known.before(healed)
    arriving = (history.known.before(last.ended) - shown) / max(last.ended - healed, 1)
    rate = next((sample.apply_rate for sample in reversed(samples) if sample.apply_rate), 0)
    return 1 + max(0, shown - kept) / (rate - arriving) if rate > arriving else math.inf


def catch_up(history: History, findings: Findings, slack: float) -> None:
    projections = [s for s in history.samples.values() if any(sample.hash for sample in s)]
    results = []
    for healed, until in _calm_periods(history):
        for samples in projections:
            first, end = (bisect_left(samples, t, key=lambda s: s.began) for t in (healed, until))
            if first == end or not any(sample.name for sample in samples[:first]):
                continue
            current = (i for i in range(first, end) if _is_current(history, samples[i]))
            index = next(current, end - 1)
            took = samples[index].began - healed
            bound = _bound(history, samples[: index + 1], healed)
            problem = f"behind for {took:.2f} s after {healed:.2f}, against {bound:.2f} s:"
            findings.expect(Rule.CATCH_UP, took <= bound + slack, problem, samples[index])
            results.append((took, bound))
    if results:
        findings.notes.append(
            f"catching up: longest {max(took for took, _ in results):.2f} s;"
            f" {sum(took > bound for took, bound in results)} of {len(results)} needed the slack;"
            f" {sum(bound == math.inf for _, bound in results)} had no bound, since A <= w"
        )


def available(history: History, findings: Findings, slack: float) -> None:
    """Without a fault nothing times out, and every projection answers at the end."""
    operations = history.operations
    for healed, until in _calm_periods(history):
        first = bisect_left(operations, healed + 1 + slack, key=lambda o: o.began)
        for operation in operations[first : bisect_left(operations, until, key=lambda o: o.began)]:
            if operation.ended < until and operation.wait_limit > slack:
                answered = operation.outcome not in ("YD003", "40003")
                excused = not answered and _met_a_late_repair(history, operation)
                findings.expect(Rule.AVAILABLE, answered or excused, "with no fault:", operation)
    for operation in filter(_is_final_read, operations):
        findings.expect(Rule.AVAILABLE, operation.outcome == OK, "at the end:", operation)


def _met_a_late_repair(history: History, operation: Operation) -> bool:
    """Damage outlasts the healing, and the rebuild that mends it cuts off writes in flight."""
    repairing = any(
        sample.state == "recovering" and (sample.copying or "damaged" in (sample.problem or ""))
        for sample in history.samples_around(operation)
    )
    return operation.outcome == "40003" and repairing and history.may_be_damaged(operation)


def _is_final_read(operation: Operation) -> bool:
    return operation.steps[0].name in ("all_accounts", "all_notes")
