"""The horizon moves only as a client asked or as the retention period allows, and it does move."""

from bisect import bisect_right

from findings import Findings, Rule
from history import History
from model import Model
from record import OK, Operation, Step
from timing import calm_periods

MICROS = 1_000_000
#: The horizon follows in steps of a second. Finding that one is due may take another.
STEP_SECONDS = 2


class Retention:
    def __init__(self, history: History, slack: float) -> None:
        self._times, self._moves = history.chain.times, history.chain.horizons
        self._calm, self._patience = list(calm_periods(history)), STEP_SECONDS + slack
        #: A horizon that was due, and when a client sent the write at which that was so.
        self._due: tuple[int, float] | None = None

    def _expired(self, position: int, period: int) -> int:
        """The last position that is a whole period older than `position`."""
        return bisect_right(self._times, self._times[position] - period * MICROS) - 1

    def before_entry(self, model: Model, write: Operation | None, findings: Findings) -> None:
        """Judges the next entry if it moves the horizon, and makes the cluster's own moves."""
        position = model.position + 1
        if (horizon := self._moves.get(position)) is None:
            return
        old, period, _ = model.retention()
        if horizon == old:
            return
        allowed = horizon <= self._expired(position, period) if period else write is not None
        if write:
            allowed = allowed and write.steps == [Step("advance_horizon", [horizon])]
        else:
            allowed = (
                model.apply([Step("advance_horizon", [horizon])], "").outcome == OK and allowed
            )
        problem = f"entry {position} moved it from {old} to {horizon}, with a period of {period} s:"
        findings.expect(Rule.RETENTION, allowed and horizon > old, problem, write)

    def keeps_up(self, model: Model, write: Operation, findings: Findings) -> None:
        horizon, period, hold = model.retention()
        due = min(hold, self._expired(model.position, period)) if period else 0
        if self._due is None or due < self._due[0]:
            self._due = (due, write.ended) if due > horizon else None
            return
        wanted, since = self._due
        if horizon >= wanted or write.began > since + self._patience:
            if any(start + 1 < since and write.began < end for start, end in self._calm):
                problem = f"the horizon was {horizon} at {model.position}, long after it was due at"
                findings.expect(Rule.RETENTION, horizon >= wanted, problem, wanted)
            self._due = None

    def explain(self, operation: Operation, model: Model) -> bool:
        """Whether it asked for a horizon inside the period."""
        _, period, _ = model.retention()
        name, params = operation.steps[0]
        if name != "advance_horizon" or operation.outcome != "55000" or not period:
            return False
        return int(params[0]) > self._expired(model.position, period)
