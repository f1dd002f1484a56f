"""Tests a record against each promise. Exits with 1 on a violation."""

import argparse
import gc
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import pairwise
from pathlib import Path

import catch_up
import read_log
import safety
import timing
from findings import Findings, Rule
from history import History
from record import HEALED, Record, load
from replay import replay


def stages(
    record: Record, slack: float, catch_up_slack: float, one_clock: bool = False
) -> Iterator[Findings]:
    """The findings so far, after each group of rules. The slowest comes last."""
    findings = Findings()
    history = History(record, findings)
    for rule in (
        safety.writes,
        safety.blank_entries,
        safety.retries,
        safety.positions,
        safety.refusals,
        safety.access,
        safety.logins,
        safety.hashes,
        safety.proofs,
        safety.locks_held,
        safety.monotonic,
        partial(timing.wait_limits, slack=slack),
        partial(timing.stale_after, slack=slack),
        partial(timing.available, slack=slack),
        partial(timing.connections, slack=slack),
        partial(timing.entry_times, one_clock=one_clock),
        partial(timing.bystanders, slack=slack),
        partial(timing.queues, slack=slack),
        partial(catch_up.within_bound, slack=catch_up_slack),
        partial(read_log.recorded, slack=slack),
        partial(replay, slack=slack),
        _summarize,
    ):
        rule(history, findings)
        yield findings


def check(record: Record, slack: float, catch_up_slack: float, one_clock: bool = False) -> Findings:
    *_, findings = stages(record, slack, catch_up_slack, one_clock)
    return findings


def _summarize(history: History, findings: Findings) -> None:
    def listed(counts: Counter[str]) -> str:
        return ", ".join(f"{name} {count}" for name, count in counts.most_common())

    sent = [operation for operation in history.operations if operation.began]
    copies = sum(
        after.copying and not before.copying
        for samples in history.samples.values()
        for before, after in pairwise(samples)
    )
    findings.notes += [
        f"{len(sent)} operations and {history.chain.end} entries",
        f"{sent[-1].ended - sent[0].began:.0f} seconds; {copies} copies from a peer seen",
        f"outcomes: {listed(Counter(operation.outcome for operation in sent))}",
        f"faults: {listed(Counter(mark.kind for mark in history.marks if mark.kind != HEALED))}",
    ]


def report(findings: Findings, rules: Iterable[Rule], show: int) -> None:
    print(*findings.notes, sep="\n")
    for rule in rules:
        violations = findings.violations.get(rule, [])
        print(f"{rule:12} {findings.judged[rule]:9} judged {len(violations):6} violated")
        for violation in violations[:show]:
            print("  VIOLATION", violation[:1500])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument(
        "--slack", type=float, default=1, help="seconds added to the other promises about time"
    )
    parser.add_argument("--catch-up-slack", type=float, default=0, help="and to promise 5's bound")
    parser.add_argument("--one-clock", action="store_true", help="every node had the same clock")
    parser.add_argument("--show", type=int, default=3, help="violations to print for each rule")
    parser.add_argument("--judge-all", action="store_true", help="fail if a rule judged nothing")
    options = parser.parse_args()
    gc.disable()  # Millions of objects, and no cycles among them.
    findings = check(load(options.record), options.slack, options.catch_up_slack, options.one_clock)
    report(findings, Rule, options.show)
    idle = findings.idle() if options.judge_all else []
    for rule in idle:
        print(f"VIOLATION {rule} judged nothing")
    sys.exit(1 if findings.violations or idle else 0)


if __name__ == "__main__":
    main()
