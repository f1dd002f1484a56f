"""Runs the scripts in `scripts/`. Each exits with 1 while its bug shows, and 0 once it does not.

A script in `open.txt` is expected to show just its bug, and any other to pass. One in `timed.txt`
depends on a race or a time: while its bug is open it may pass too, and afterwards it is left for
`--all`. One that says "Needs root" is skipped for others, and one that makes a btrfs if the kernel
has none. A release needs `--all`, which skips none.
"""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

import releases

HERE = Path(__file__).parent.absolute()
#: Only so that a script that hangs ends.
LIMIT_S, LONG_LIMIT_S = 300, 1200


class Outcome(Enum):
    PASSES = "passes"
    SHOWS = "shows"
    #: It is open, and something else than its bug went wrong.
    DIFFERS = "other"
    BROKE = "broke"


@dataclass(frozen=True)
class Script:
    name: str
    text: str
    #: While its bug is open, what each wrong result matches.
    expected: str | None
    is_timed: bool
    #: It may take gigabytes of memory.
    runs_alone: bool

    def runs_previous_release(self) -> bool:
        return releases.VARIABLE in self.text

    def is_long(self) -> bool:
        return "Takes minutes" in self.text

    def limit_s(self, is_debug: bool) -> int:
        is_slow = is_debug and self.is_long() or "Takes minutes on any build" in self.text
        return LONG_LIMIT_S if is_slow else LIMIT_S

    def unmet_need(self) -> str | None:
        if re.search(r"Needs root(?!, or user namespaces)", self.text) and os.geteuid() != 0:
            return "root"
        if "mkfs.btrfs" in self.text and "btrfs" not in Path("/proc/filesystems").read_text():
            return "a kernel with btrfs"
        return None


def listed(file: str) -> dict[str, str]:
    """The first word of each line, with the rest."""
    lines = [line.partition(" ") for line in (HERE / file).read_text().splitlines()]
    return {name: rest.strip() for name, _, rest in lines if name and name != "#"}


def all_scripts() -> list[Script]:
    still_open, timed = listed("open.txt"), listed("timed.txt")
    paths = {f"{path.parent.name}/{path.stem}": path for path in HERE.glob("scripts/*/*.py")}
    if unknown := (still_open | timed).keys() - paths.keys():
        sys.exit(f"listed, but not in scripts/: {sorted(unknown)}")
    if vague := [name for name, expected in still_open.items() if not expected]:
        sys.exit(f"open.txt does not say what these show: {vague}")
    return [
        Script(
            name,
            path.read_text(),
            still_open.get(name),
            name in timed,
            timed.get(name) == "alone",
        )
        for name, path in sorted(paths.items())
    ]


def execute(script: Script, env: dict[str, str], is_debug: bool) -> tuple[Outcome, str]:
    command = [sys.executable, "-B", str(HERE / "scripts" / f"{script.name}.py")]
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile() as output:
        # A script may run a program as another user.
        os.chmod(scratch, 0o755)
        env = env | {"TMPDIR": scratch}
        # In a session of its own, no process's end brings SIGHUP on the nodes that it has paused.
        process = subprocess.Popen(
            command, env=env, stdout=output, stderr=output, start_new_session=True
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(script.limit_s(is_debug))
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        code = process.wait()
        output.seek(0)
        text = output.read().decode(errors="replace")
    if code == 0:
        return Outcome.PASSES, text
    if code != 1 or not re.search(r"^\d+ wrong", text, re.MULTILINE):
        return Outcome.BROKE, text
    wrong = re.findall(r"^WRONG: (.*?)(?=^WRONG: |^\d+ wrong)", text, re.MULTILINE | re.DOTALL)
    is_known = all(re.search(script.expected or "", it) for it in wrong)
    return (Outcome.SHOWS if is_known else Outcome.DIFFERS), text


def is_as_expected(script: Script, env: dict[str, str], judges_timed: bool, is_debug: bool) -> bool:
    if script.runs_previous_release():
        env = env | {releases.VARIABLE: str(releases.build())}
    started = time.monotonic()
    outcome, text = execute(script, env, is_debug)
    expected = Outcome.SHOWS if script.expected and "CONTROL" not in env else Outcome.PASSES
    is_judged = judges_timed or not script.is_timed or outcome != Outcome.PASSES
    mark = "ok" if outcome == expected else "FAILED" if is_judged else "note"
    line = f"{mark:6} {outcome.value:6} {time.monotonic() - started:4.0f} s  {script.name}\n"
    print(line if outcome == expected else line + text[-2000:], end="", flush=True)
    return mark != "FAILED"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="parts of names, such as history/ or zero_tag")
    parser.add_argument("--all", action="store_true", help="run and judge the timed scripts too")
    parser.add_argument("--controls", action="store_true", help="leave each trigger out")
    parser.add_argument("--debug", action="store_true", help="$DAYBOOK is a debug build, and slow")
    parser.add_argument("--jobs", type=int, default=min(6, len(os.sched_getaffinity(0))))
    options = parser.parse_args()

    scripts = all_scripts()
    if options.names:
        scripts = [it for it in scripts if any(part in it.name for part in options.names)]
    elif not options.all:
        scripts = [it for it in scripts if it.expected or not it.is_timed]
    if options.controls:
        scripts = [it for it in scripts if "CONTROL" in it.text]
    env = os.environ | {"PYTHONPATH": f"{HERE}:{HERE.parent / 'common'}", "CONTROL": "1"}
    if not options.controls:
        del env["CONTROL"]
    chosen = len(scripts)
    if not releases.is_available():
        for script in [it for it in scripts if it.runs_previous_release()]:
            print(f"skipped {script.name}: {releases.NO_HISTORY}")
            scripts.remove(script)
    for script in [it for it in scripts if it.unmet_need()]:
        print(f"skipped {script.name}: it needs {script.unmet_need()}")
        scripts.remove(script)
    if options.all and len(scripts) < chosen:
        sys.exit("--all may skip no script")
    # The others need not wait while that release is built, nor for a long one at the end.
    scripts.sort(key=lambda it: (it.runs_previous_release(), not it.is_long()))

    judges_timed, results = options.all or bool(options.names), list[bool]()
    for group, jobs in [
        ([it for it in scripts if not it.is_timed], options.jobs),
        ([it for it in scripts if it.is_timed and not it.runs_alone], options.jobs),
        ([it for it in scripts if it.runs_alone], 1),
    ]:
        with ThreadPoolExecutor(jobs) as pool:
            results += pool.map(
                lambda it: is_as_expected(it, env, judges_timed, options.debug), group
            )
    still_open = sum(bool(script.expected) for script in scripts)
    print(f"{len(results)} scripts, {still_open} of open bugs; {results.count(False)} failed")
    return 0 if results and all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
