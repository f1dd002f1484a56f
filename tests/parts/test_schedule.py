"""A mistake in the schedule could hide a failure, so it has tests of its own."""

import os
import sys
from pathlib import Path

import pytest
from parts import ROOT, all_parts, with_needs
from schedule import Part, Result, Schedule


def shell(name: str, script: str, cores: int = 1, after: str = "") -> Part:
    return Part(name, ["sh", "-c", script], cores, after.split())


def run(folder: Path, cores: int, *parts: Part) -> Schedule:
    with Schedule(parts, cores, folder) as schedule:
        schedule.run()
    return schedule


def test_a_failure_shows_its_output_and_stops_only_what_needs_it(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    bad = shell("bad", "echo first line; echo last line >&2; exit 3")
    schedule = run(tmp_path, 1, bad, shell("next", "true", after="bad"), shell("other", "true"))
    results = [outcome.result for outcome in schedule.outcomes.values()]
    assert results == [Result.FAILED, Result.NOT_RUN, Result.OK]
    assert not schedule.has_passed()
    assert "    first line\n    last line\n" in capsys.readouterr().out


def test_parts_run_side_by_side_but_one_that_needs_every_core_runs_alone(tmp_path: Path) -> None:
    def meeting(name: str, other: str) -> Part:
        wait = f"timeout 60 sh -c 'until [ -e {other} ]; do sleep 0.01; done'"
        return shell(name, f"cd {tmp_path}; touch {name}; {wait} && echo {name} >>order")

    alone = shell("alone", f"cd {tmp_path}; sleep 0.3; echo alone >>order", cores=3)
    last = shell("last", f"cd {tmp_path}; echo last >>order", after="a b")
    assert run(tmp_path, 2, meeting("a", "b"), alone, meeting("b", "a"), last).has_passed()
    assert (tmp_path / "order").read_text().split()[2:] == ["alone", "last"]


def test_a_part_is_out_of_the_shells_session(tmp_path: Path) -> None:
    check = f"import os; assert os.getsid(0) != {os.getsid(0)}"
    assert run(tmp_path, 1, Part("part", [sys.executable, "-c", check], 1)).has_passed()


@pytest.mark.parametrize("cores", [1, 2, 32])
def test_every_suite_is_a_part_after_those_that_it_needs(cores: int) -> None:
    parts = all_parts(cores)
    names = [part.name for part in parts]
    assert {run.parent.name for run in ROOT.glob("tests/*/run")} <= set(names)
    for place, part in enumerate(parts):
        assert part.cores > 0
        assert set(part.after) <= set(names[:place])
    assert [part.name for part in with_needs(parts, ["faults"])] == ["setup", "build", "faults"]
