"""What the checker found: violations by rule, and how often each rule had something to judge."""

from collections import Counter, defaultdict
from enum import StrEnum


class Rule(StrEnum):
    """tests/faults/README.md gives the promise behind each."""

    CHAIN = "chain"
    SALTED = "salted"
    ENTRY_TIME = "entry-time"
    ACCOUNTED = "accounted"
    SAVED = "saved"
    UNWRITTEN = "unwritten"
    ONCE = "once"
    ANSWER = "answer"
    ORDER = "order"
    FRESH = "fresh"
    TOKEN = "token"
    AS_OF = "as-of"
    SAME_BYTES = "same-bytes"
    HORIZON = "horizon"
    REVOKED = "revoked"
    LOGIN = "login"
    CONSTRAINT = "constraint"
    RETENTION = "retention"
    REFUSAL = "refusal"
    MONOTONIC = "monotonic"
    HASH = "hash"
    STALE_AFTER = "stale-after"
    WAIT_LIMIT = "wait-limit"
    CATCH_UP = "catch-up"
    AVAILABLE = "available"
    CONNECTION = "connection"
    BYSTANDER = "bystander"
    QUEUE = "queue"
    READ_LOG = "read-log"


class Findings:
    def __init__(self) -> None:
        self.judged: Counter[Rule] = Counter()
        self.violations: dict[Rule, list[str]] = defaultdict(list)
        self.notes: list[str] = []

    def expect(self, rule: Rule, holds: bool, problem: str, *evidence: object) -> bool:
        self.judged[rule] += 1
        if not holds:
            self.violations[rule].append(" ".join([problem, *map(str, evidence)]))
        return holds

    def idle(self) -> list[Rule]:
        """The rules that had nothing to judge, and so could not have failed."""
        return [rule for rule in Rule if not self.judged[rule]]
