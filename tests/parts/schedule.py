"""Runs commands side by side, as far as their order and the machine's cores allow."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path
from typing import Self

STOP_WAIT_S = 15


@dataclass(frozen=True)
class Part:
    name: str
    command: Sequence[str]
    #: The cores that are kept for it. If the machine has no more than that, it runs alone.
    cores: int
    #: Earlier parts that must pass first.
    after: Sequence[str] = ()
    env: dict[str, str] = field(default_factory=dict)
    #: It may ask for a password.
    needs_terminal: bool = False


class Result(Enum):
    OK = "ok"
    FAILED = "FAILED"
    NOT_RUN = "not run"
    STOPPED = "STOPPED"


@dataclass(frozen=True)
class Outcome:
    result: Result
    started_s: float = 0
    seconds: float = 0


class Running:
    def __init__(self, part: Part, output: Path) -> None:
        self.part, self.output, self.started = part, output, time.monotonic()
        with output.open("wb") as file:
            # Tests pause processes. In the shell's session, the system would send their whole
            # group SIGHUP when that shell exits.
            self.process = subprocess.Popen(
                part.command,
                env=os.environ | part.env,
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                start_new_session=not part.needs_terminal,
            )

    def send(self, number: signal.Signals) -> None:
        if self.part.needs_terminal:
            self.process.send_signal(number)
            return
        # What is left of the group may have ended, or be another user's.
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(self.process.pid, number)


class Schedule:
    """Leaving the `with` block stops the parts that still run, and shows their output."""

    def __init__(self, parts: Sequence[Part], cores: int, outputs: Path) -> None:
        self.waiting, self.cores, self.outputs = list(parts), cores, outputs
        self.running: list[Running] = []
        self.outcomes = {part.name: Outcome(Result.NOT_RUN) for part in parts}
        self.started = time.monotonic()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for it in self.running:
            it.send(signal.SIGTERM)
        for it in list(self.running):
            with contextlib.suppress(subprocess.TimeoutExpired):
                it.process.wait(STOP_WAIT_S)
            self._finish(it, Result.STOPPED)

    def run(self) -> None:
        self._start_what_can()
        while self.running:
            time.sleep(0.1)
            for it in list(self.running):
                if (code := it.process.poll()) is not None:
                    self._finish(it, Result.OK if code == 0 else Result.FAILED)
            self._start_what_can()

    def has_passed(self) -> bool:
        return all(outcome.result == Result.OK for outcome in self.outcomes.values())

    def table(self) -> str:
        lines = [f"{'part':18} {'result':8} {'start':>6} {'time':>6}"]
        for name, it in self.outcomes.items():
            times = f"{clock(it.started_s):>6} {clock(it.seconds):>6}"
            shown = "" if it.result == Result.NOT_RUN else times
            lines.append(f"{name:18} {it.result.value:8} {shown}".rstrip())
        whole = Result.OK if self.has_passed() else Result.FAILED
        lines.append(f"{'all':18} {whole.value:8} {clock(time.monotonic() - self.started):>13}")
        return "\n".join(lines)

    def _start_what_can(self) -> None:
        for part in list(self.waiting):
            is_ready = all(self.outcomes[name].result == Result.OK for name in part.after)
            taken = sum(it.part.cores for it in self.running)
            if is_ready and (not self.running or taken + part.cores <= self.cores):
                self.waiting.remove(part)
                self.running.append(Running(part, self.outputs / f"{part.name}.txt"))
                self._say(f"{part.name} starts")

    def _finish(self, it: Running, result: Result) -> None:
        it.send(signal.SIGKILL)
        it.process.wait()
        self.running.remove(it)
        seconds = time.monotonic() - it.started
        self.outcomes[it.part.name] = Outcome(result, it.started - self.started, seconds)
        self._say(f"{it.part.name}: {result.value}")
        lines = it.output.read_text(errors="replace").splitlines()
        for line in summary(lines) if result == Result.OK else lines:
            print(f"    {line}")
        sys.stdout.flush()

    def _say(self, news: str) -> None:
        print(f"{clock(time.monotonic() - self.started):>6}  {news}", flush=True)


def summary(lines: list[str]) -> list[str]:
    """What a part skipped, and its last words."""
    said = [line.strip() for line in lines if line.strip()]
    return [line for line in said[:-1] if line.lower().startswith("skipped")] + said[-1:]


def clock(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"
