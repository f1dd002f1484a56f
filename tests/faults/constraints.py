"""Constraints that are added beside writes, in several entries, and dropped again.

The model has none of them. Instead, no row may break one from the position at which adding it was
acknowledged until it is dropped; and an error must come from one that had been asked for.
"""

from bisect import bisect_right

from findings import Findings, Rule
from history import History
from model import Model
from record import OK, Operation, Step
from statements import CONSTRAINTS, is_phased

#: An add that a client gave up on may land late, and then stand in the next one's way.
ALREADY_THERE = {"42710", "42P07"}
_NEVER = 1 << 62


class Constraints:
    def __init__(self, history: History) -> None:
        self._drops = {n: [p for p, _ in history.logged(f"drop_{n}")] for n in CONSTRAINTS}
        self._begun: dict[str, list[int]] = {name: [] for name in CONSTRAINTS}
        for position, operation in sorted(history.phases.items()):
            self._begun[_added(operation)].append(position)
        self._acknowledged = {
            operation.position: operation
            for operation in history.operations
            if is_phased(operation) and operation.outcome == OK
        }
        #: The constraints in force, with the add and the position of the drop.
        self._valid: dict[str, tuple[Operation, int]] = {}

    def _next_drop(self, name: str, position: int) -> int:
        return next(iter(self._drops[name][bisect_right(self._drops[name], position) :]), _NEVER)

    def _may_be_enforced(self, name: str, position: int) -> bool:
        count = bisect_right(self._begun[name], position)
        return count > 0 and position < self._next_drop(name, self._begun[name][count - 1])

    def check(self, model: Model, write: Operation | None, findings: Findings) -> None:
        """To be called at every position, with the client's write that is there."""
        if added := self._acknowledged.get(model.position):
            self._valid[_added(added)] = added, self._next_drop(_added(added), model.position)
        if not added and not (write and concerns(write)):
            return
        for name, (add, until) in self._valid.items():
            if model.position < until:
                problem = f"a row breaks {name} at {model.position}, after"
                findings.expect(Rule.CONSTRAINT, not _breaks(model, name, []), problem, add, write)

    def explain(self, operation: Operation, model: Model) -> bool:
        """Whether the state at the model's position gives the operation's error."""
        if is_phased(operation):
            name = _added(operation)
            if operation.outcome in ALREADY_THERE:
                return self._may_be_enforced(name, model.position)
            return operation.outcome == CONSTRAINTS[name].code and _breaks(model, name, [])
        return any(
            constraint.code == operation.outcome
            and self._may_be_enforced(name, model.position)
            and _breaks(model, name, operation.steps)
            for name, constraint in CONSTRAINTS.items()
        )


def concerns(operation: Operation) -> bool:
    return is_phased(operation) or operation.steps[0].name.endswith(("dose", "_ward"))


def _added(operation: Operation) -> str:
    return operation.steps[0].name.removeprefix("add_")


def _breaks(model: Model, name: str, after: list[Step]) -> bool:
    return model.imagine([*after, Step(f"breaking_{name}")]).results[-1] != "0:"
