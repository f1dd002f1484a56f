"""Runs the log's transactions on the model, in order, and compares every answer on the way.

An answer that came with a position must be the model's at that position. One that did not, such as
an error, must be the model's at some position that was current while the client waited.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from constraints import Constraints, concerns
from findings import Findings, Rule
from history import DATA_ERRORS, History
from model import Answer, Model
from record import OK, Operation
from retention import Retention
from statements import STATEMENTS, takes_locks


@dataclass
class Claim:
    """Something that must be true at one position, at least, up to `last`."""

    operation: Operation
    last: int
    holds: Callable[[Operation, Model], bool]
    rule: Rule
    problem: str


def _fails_alike(operation: Operation, model: Model) -> bool:
    answer = model.imagine(operation.steps)
    seen = operation.style == "batch" or answer.results == operation.results
    return seen and answer.outcome == operation.outcome


def _starts_alike(operation: Operation, model: Model) -> bool:
    return model.imagine(operation.steps[: len(operation.results)]).results == operation.results


def _starts_differently(operation: Operation, model: Model) -> bool:
    return not _starts_alike(operation, model)


def _claims(
    history: History, operation: Operation, constraints: Constraints, retention: Retention
) -> list[Claim]:
    def explained(operation: Operation, model: Model) -> bool:
        if concerns(operation):
            return constraints.explain(operation, model)
        return _fails_alike(operation, model) or retention.explain(operation, model)

    last, claims = history.ceiling(operation.ended), []
    if operation.outcome in DATA_ERRORS:
        claims.append(Claim(operation, last, explained, Rule.REFUSAL, "no state gives this error"))
    elif operation.results:
        claims.append(
            Claim(operation, last, _starts_alike, Rule.ANSWER, "no state gives these rows")
        )
    # `timing.queues` judges a transaction that lost its locks.
    if operation.outcome == "40001" and not takes_locks(operation):
        problem = "no result that the client had seen changed"
        claims.append(Claim(operation, last, _starts_differently, Rule.REFUSAL, problem))
    return claims


def _compare_write(attempts: list[Operation], answer: Answer, findings: Findings) -> None:
    first = attempts[0]
    if answer.outcome != OK:
        findings.expect(Rule.ANSWER, first.named, "committed, but", answer, first)
    else:
        asked = any(attempt.committing for attempt in attempts)
        findings.expect(Rule.UNWRITTEN, asked, "committed with no COMMIT:", attempts)
    for attempt in attempts:
        if attempt.steps != first.steps:
            continue
        if attempt.outcome == OK or attempt.outcome in DATA_ERRORS:
            same = attempt.outcome == answer.outcome
            same = same and (attempt.outcome != OK or attempt.results == answer.results)
            findings.expect(Rule.ANSWER, same, "the model gives", answer, "for", attempt)


def _compare_read(history: History, operation: Operation, model: Model, findings: Findings) -> None:
    reads_history = operation.steps[0].name.endswith("_history")
    horizons = history.horizons(operation) if reads_history else [0]
    answers = [model.imagine(operation.steps, horizon) for horizon in horizons]
    if operation.tag:
        problem = "acknowledged, but not in the log:"
        findings.expect(Rule.SAVED, not answers[0].wrote, problem, operation)
    same = any(answer.outcome == OK and answer.results == operation.results for answer in answers)
    findings.expect(Rule.ANSWER, same, "the model gives", answers, "for", operation)


def replay(history: History, findings: Findings, slack: float) -> None:
    constraints, retention = Constraints(history), Retention(history, slack)
    reads: dict[int, list[Operation]] = defaultdict(list)
    opening: dict[int, list[Claim]] = defaultdict(list)
    for operation in history.operations:
        if (
            operation.tag in history.chain.tagged
            or not STATEMENTS[operation.steps[0].name].modelled
        ):
            continue
        if operation.outcome == OK:
            reads[operation.position].append(operation)
        else:
            first = max(1, history.known.before(operation.began))
            opening[first] += _claims(history, operation, constraints, retention)

    model = Model()
    claims: list[Claim] = []
    for position in range(1, history.chain.end + 1):
        write = history.writes.get(position)
        retention.before_entry(model, write, findings)
        if write:
            answer = model.apply(write.steps, write.tag)
            _compare_write(history.attempts[write.tag], answer, findings)
        model.position = position
        constraints.check(model, write, findings)
        if write and position % 16 == 0:
            retention.keeps_up(model, write, findings)
        for operation in reads.pop(position, []):
            _compare_read(history, operation, model, findings)
        claims, unsettled = [], claims + opening.pop(position, [])
        for claim in unsettled:
            holds = claim.holds(claim.operation, model)
            if holds or position >= claim.last:
                findings.expect(claim.rule, holds, f"{claim.problem}:", claim.operation)
            else:
                claims.append(claim)
    for operations in reads.values():
        findings.expect(Rule.SAVED, False, "the log has no such position:", operations[0])
