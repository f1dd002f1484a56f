"""Prints a callgrind profile, divided by the number of requests."""

import argparse
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

ALLOCATIONS = re.compile(r"mi_(malloc|zalloc|realloc)(_aligned)?$")
RESTS = re.compile(r"Session>?::rest$")
SERVES = re.compile(r"ClientThreads>?::attend")


@dataclass
class Profile:
    own: Counter[str] = field(default_factory=Counter)
    total: Counter[str] = field(default_factory=Counter)
    calls: Counter[str] = field(default_factory=Counter)
    # By callee, then caller.
    calls_from: defaultdict[str, Counter[str]] = field(default_factory=lambda: defaultdict(Counter))
    cost_from: defaultdict[str, Counter[str]] = field(default_factory=lambda: defaultdict(Counter))


def read(path: Path, events: list[str]) -> Profile:
    profile, names = Profile(), dict[str, str]()
    caller, callee, is_call = "", "", False
    columns: list[int] = []
    for line in path.read_text().splitlines():
        if named := re.match(r"(c?fn)=\((\d+)\) ?(.*)", line):
            name = names.setdefault(named[2], re.sub(r"'\d+$|daybook_", "", named[3]))
            caller, callee = (name, callee) if named[1] == "fn" else (caller, name)
        elif line.startswith("events:"):
            columns = [line.split().index(event) for event in events]
        elif line.startswith("calls="):
            count, is_call = int(line[6:].split()[0]), True
            profile.calls[callee] += count
            profile.calls_from[callee][caller] += count
        elif re.match(r"[\d+*-]\S* \d", line):
            fields = line.split()
            cost = sum(int(fields[column]) for column in columns if column < len(fields))
            profile.total[caller] += cost if not is_call or callee != caller else 0
            if is_call:
                profile.cost_from[callee][caller] += cost
            else:
                profile.own[caller] += cost
            is_call = False
    return profile


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("view", nargs="*", help="self, total, or callers PATTERN; then a length")
    parser.add_argument("--events", default="Ir", help="callgrind's names, such as DLmr+DLmw")
    options = parser.parse_args()
    profile, view = read(options.file, options.events.split("+")), options.view
    # A session rests once for each request.
    requests = max(n for name, n in profile.calls.items() if RESTS.search(name))
    allocations = sum(n for name, n in profile.calls.items() if ALLOCATIONS.match(name))
    serving = max(n for name, n in profile.total.items() if SERVES.search(name))
    print(
        f"{requests} requests; each: {serving / requests:.0f} {options.events} in its connection,"
        f" {profile.own.total() / requests:.0f} in the process,"
        f" {allocations / requests:.1f} allocations in the process"
    )
    lines = int(view.pop()) if view and view[-1].isdigit() else 40
    match view:
        case ["self" | "total" as kind]:
            costs, calls = profile.own if kind == "self" else profile.total, profile.calls
        case ["callers", pattern]:
            callees = [name for name in profile.calls if re.search(pattern, name)]
            costs = sum((profile.cost_from[name] for name in callees), Counter[str]())
            calls = sum((profile.calls_from[name] for name in callees), Counter[str]())
        case _:
            return
    for name, cost in costs.most_common(lines):
        print(f"{cost / requests:7.0f} {calls[name] / requests:6.2f} {name[:140]}")


main()
