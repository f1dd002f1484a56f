"""Runs the linters and every test, side by side where that is safe, and prints each part's time."""

import argparse
import os
import signal
import sys
from pathlib import Path

from schedule import Part, Schedule

ROOT = Path(__file__).absolute().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).absolute()
OUTPUTS = TARGET / "parts"
#: A copy, since the build of cargo's tests puts one with their features in the original's place.
DAYBOOK = OUTPUTS / "daybook"


def all_parts(cores: int) -> list[Part]:
    """In the order in which they get their turns."""

    def suite(name: str, share: int = 2, *also_after: str) -> Part:
        return Part(name, [f"tests/{name}/run"], share, ["setup", "build", *also_after])

    jobs = max(2, min(10, cores // 3))
    build = 'cargo build --locked && cp --remove-destination "$0" "$DAYBOOK"'
    tests = ["--workspace", "--locked"]
    traces = ["--release", "--locked", "-p", "daybook-sim", "--example", "traces"]
    # Cargo runs one build at a time in a target folder, so those beside the main one have their
    # own. Each would use every core if it could, and the tests come first.
    parts = [
        Part("setup", ["scripts/setup"], 1, needs_terminal=True),
        Part("build", ["sh", "-c", build, str(TARGET / "debug/daybook")], 4),
        Part("build-releases", ["nice", sys.executable, "tests/common/releases.py"], 2),
        Part("build-tests", ["nice", "cargo", "test", *tests, "--no-run"], 4, ["build"]),
        Part("build-traces", ["nice", "cargo", "build", *traces], 2),
        Part(
            "lint",
            ["nice", "scripts/lint"],
            2,
            ["setup"],
            {"CARGO_TARGET_DIR": str(TARGET / "lint")},
        ),
        Part("late-origin", ["nice", "tests/late-origin/run"], 2),
        Part(
            "regressions",
            ["tests/regressions/run", "--debug", f"--jobs={jobs}"],
            jobs,
            ["setup", "build", "build-tests"],
        ),
        Part(
            "cargo",
            ["cargo", "nextest", "run", *tests, f"--test-threads={jobs}"],
            jobs,
            ["setup", "build-tests"],
        ),
        suite("clients", 2, "build-tests"),
        Part("doc-tests", ["cargo", "test", *tests, "--doc"], 2, ["build-tests"]),
        suite("determinism", 2, "build-traces"),
    ]
    # These judge how long things take, so each has the machine to itself.
    quiet = [suite("upgrade", cores, "build-releases"), suite("faults", cores)]
    named = {part.name for part in parts + quiet}
    others = sorted({run.parent.name for run in ROOT.glob("tests/*/run")} - named)
    return parts + [suite(name) for name in others] + quiet


def with_needs(parts: list[Part], names: list[str]) -> list[Part]:
    wanted = set(names)
    for part in reversed(parts):
        if part.name in wanted:
            wanted.update(part.after)
    return [part for part in parts if part.name in wanted]


def main() -> int:
    cores = len(os.sched_getaffinity(0))
    parts = all_parts(cores)
    names = [part.name for part in parts]
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    parser.add_argument("parts", nargs="*", help=f"only these, of: {' '.join(names)}")
    chosen = parser.parse_args().parts
    if unknown := set(chosen) - set(names):
        parser.error(f"no such part: {' '.join(sorted(unknown))}")

    os.chdir(ROOT)
    os.environ["DAYBOOK"] = str(DAYBOOK)
    OUTPUTS.mkdir(parents=True, exist_ok=True)
    for ending in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(ending) != signal.SIG_IGN:
            signal.signal(ending, lambda number, _: sys.exit(128 + number))
    print(f"each part's output is in {OUTPUTS}", flush=True)
    schedule = Schedule(with_needs(parts, chosen or names), cores, OUTPUTS)
    try:
        with schedule:
            schedule.run()
    finally:
        print(schedule.table())
    return 0 if schedule.has_passed() else 1


if __name__ == "__main__":
    sys.exit(main())
