"""Promise 5: a projection is current within `1 s + B / (A - w)` of the faults healing.

`A` is the apply rate that the projection reports. A low report would loosen the bound, so `A` is
never taken to be less than 80% of the rate at which the checker saw it replay.
"""

import math
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from itertools import groupby, pairwise
from statistics import median

from findings import Findings, Rule
from history import History
from record import Sample
from timing import calm_periods

#: A projection is current if it has all that was shown anywhere this long before.
IN_FLIGHT_SECONDS = 0.1
LEAST_SHARE_OF_MEASURED = 0.8
#: A shorter replay is too few samples to give a rate.
MEASURED_OVER_SECONDS = 0.25


@dataclass
class CatchUp:
    healed: float
    #: The first sample in which it was current, or else the last before the next fault.
    last: Sample
    behind: int
    arriving: float
    reported: float
    measured: float | None

    @property
    def took(self) -> float:
        return self.last.began - self.healed

    def bound(self, usual: float) -> float:
        """`usual` stands in for the measured rate, if this replay was too short to give one."""
        rate = max(self.reported, LEAST_SHARE_OF_MEASURED * (self.measured or usual))
        return 1 + self.behind / (rate - self.arriving) if rate > self.arriving else math.inf


def _is_current(history: History, sample: Sample) -> bool:
    shown = history.known.before(sample.began - IN_FLIGHT_SECONDS)
    return sample.state == "serving" and (sample.position or 0) >= shown


def _measured_rate(history: History, samples: list[Sample]) -> float | None:
    """Entries a second, over the longest stretch in which it replayed a backlog."""

    def replaying(pair: tuple[Sample, Sample]) -> bool:
        before, after = pair
        backlog = history.known.before(before.began)
        gained = 0 < (before.replayed or 0) < (after.replayed or 0) < backlog
        return gained and not (before.copying or after.copying)

    stretches = [list(pairs) for holds, pairs in groupby(pairwise(samples), replaying) if holds]
    if not stretches:
        return None
    longest = max(stretches, key=len)
    first, last = longest[0][0], longest[-1][1]
    seconds, entries = last.ended - first.began, (last.replayed or 0) - (first.replayed or 0)
    return entries / seconds if seconds >= MEASURED_OVER_SECONDS else None


def _catch_up(
    history: History, samples: list[Sample], healed: float, until: float
) -> CatchUp | None:
    first, end = (bisect_left(samples, t, key=lambda s: s.began) for t in (healed, until))
    if first == end or not any(samples[i].name for i in range(first)):
        return None
    index = next((i for i in range(first, end) if _is_current(history, samples[i])), end - 1)
    last, newest_first = samples[index], samples[index::-1]
    had = next((s for s in newest_first if s.ended < healed and s.durable is not None), None)
    kept = 0
    if had and not history.disk_was_hurt(had.name, had.began, healed):
        # A process that has lived through the fault keeps all that it had applied.
        kept = (had.replayed if had.pid and had.pid == last.pid else had.durable) or 0
    shown = history.known.before(healed)
    return CatchUp(
        healed,
        last,
        behind=max(0, shown - kept),
        arriving=(history.known.before(last.ended) - shown) / max(last.ended - healed, 1),
        reported=next((sample.apply_rate for sample in newest_first if sample.apply_rate), 0),
        measured=_measured_rate(history, samples[first : index + 1]),
    )


def within_bound(history: History, findings: Findings, slack: float) -> None:
    projections = [s for s in history.samples.values() if any(sample.hash for sample in s)]
    cases = [
        case
        for healed, until in calm_periods(history)
        for samples in projections
        if (case := _catch_up(history, samples, healed, until))
    ]
    if not cases:
        return
    rates = [case.measured for case in cases if case.measured]
    usual = median(rates) if rates else 0
    by_fault: dict[str, list[CatchUp]] = defaultdict(list)
    for case in cases:
        bound = case.bound(usual)
        fault = ["start", *(mark.kind for mark in history.marks if mark.time < case.healed)][-1]
        by_fault[fault].append(case)
        problem = f"behind for {case.took:.2f} s after {fault}, against {bound:.2f} s:"
        findings.expect(Rule.CATCH_UP, case.took <= bound + slack, problem, case)
    for fault, group in by_fault.items():
        worst = min(group, key=lambda case: case.bound(usual) - case.took)
        findings.notes.append(
            f"  {fault}: longest {max(case.took for case in group):.2f} s; nearest the bound,"
            f" {worst.took:.2f} s against {worst.bound(usual):.2f} s, {worst.behind} behind"
        )
    margins = [case.bound(usual) - case.took for case in cases]
    low = sum(c.reported < LEAST_SHARE_OF_MEASURED * c.measured for c in cases if c.measured)
    findings.notes.append(
        f"catching up: longest {max(case.took for case in cases):.2f} s;"
        f" {sum(margin < 0 for margin in margins)} of {len(cases)} passed the bound;"
        f" least margin {min(margins):.2f} s; {margins.count(math.inf)} had none, since A <= w"
    )
    findings.notes.append(
        f"apply rate: measured {len(rates)} times, median {usual:.0f} a second;"
        f" the report was under 80% of it {low} times"
    )
