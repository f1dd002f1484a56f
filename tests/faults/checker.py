"""Tests a record against each promise. Exits with 1 on a violation."""

import argparse
import gc
import sys
from collections import Counter
from itertools import pairwise
from pathlib import Path

import read_log
import safety
import timing
from findings import Findings, Rule
from history import History
from record import HEALED, Record, load
from replay import replay


def check(record: Record, slack: float) -> Findings:
    findings = Findings()
    history = History(record, findings)
    for rule in (
        safety.writes,
        safety.retries,
        safety.positions,
        safety.refusals,
        safety.access,
        safety.hashes,
        safety.monotonic,
        replay,
    ):
        rule(history, findings)
    for timed in (timing.wait_limits, timing.stale_after, timing.catch_up, timing.available):
        timed(history, findings, slack)
    read_log.recorded(history, findings, slack)
    findings.notes += _summary(history)
    return findings


def _summary(history: History) -> list[str]:
    def listed(counts: Counter[str]) -> str:
        return ", ".join(f"{name} {count}" for name, count in counts.most_common())

    sent = [operation for operation in history.operations if operation.began]
    copies = sum(
        after.copying and not before.copying
        for samples in history.samples.values()
        for before, after in pairwise(samples)
    )
    return [
        f"{len(sent)} operations and {history.chain.end} entries",
        f"{sent[-1].ended - sent[0].began:.0f} seconds; {copies} copies from a peer seen",
        f"outcomes: {listed(Counter(operation.outcome for operation in sent))}",
        f"faults: {listed(Counter(mark.kind for mark in history.marks if mark.kind != HEALED))}",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument(
        "--slack", type=float, default=1, help="seconds added to each promise about time"
    )
    parser.add_argument("--show", type=int, default=3, help="violations to print for each rule")
    options = parser.parse_args()
    gc.disable()  # Millions of objects, and no cycles among them.
    findings = check(load(options.record), options.slack)
    print(*findings.notes, sep="\n")
    for rule in Rule:
        violations = findings.violations.get(rule, [])
        print(f"{rule:12} {findings.judged[rule]:9} judged {len(violations):6} violated")
        for violation in violations[: options.show]:
            print("  VIOLATION", violation[:1500])
    sys.exit(1 if findings.violations else 0)


if __name__ == "__main__":
    main()
