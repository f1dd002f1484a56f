"""Builds earlier releases from this repository's history. As a program, it builds them all."""

import fcntl
import os
import shutil
import subprocess
from pathlib import Path
from typing import NamedTuple


class Release(NamedTuple):
    commit: str
    #: Names its binary to the regression scripts. If it is set already, nothing is built.
    variable: str


ROOT = Path(__file__).absolute().parents[2]
FOLDER = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "releases"
RELEASES = {
    "0.5.0": Release("7dd75af", "DAYBOOK_FIFTH"),
    "0.4.0": Release("4021efe", "DAYBOOK_FOURTH"),
    "0.3.0": Release("28f26ee", "DAYBOOK_THIRD"),
    "0.2.0": Release("ce69305", "DAYBOOK_OLD"),
    "0.1.0": Release("d5f1f83", "DAYBOOK_FIRST"),
}
NO_HISTORY = "this checkout lacks the history that earlier releases are built from"


def are_available() -> bool:
    commands = [["git", "cat-file", "-e", it.commit] for it in RELEASES.values()]
    runs = [subprocess.run(it, cwd=ROOT, check=False, capture_output=True) for it in commands]
    return all(run.returncode == 0 for run in runs)


def build(version: str) -> Path:
    """The releases share one target folder, for their libraries, and take turns in it."""
    if given := os.environ.get(RELEASES[version].variable):
        return Path(given)
    binary, source = FOLDER / f"daybook-{version}", FOLDER / "source"
    if binary.exists():
        return binary
    FOLDER.mkdir(parents=True, exist_ok=True)
    with (FOLDER / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not binary.exists():
            shutil.rmtree(source, ignore_errors=True)
            source.mkdir()
            archive = ["git", "archive", RELEASES[version].commit]
            files = subprocess.check_output(archive, cwd=ROOT)
            subprocess.run(["tar", "-xm"], input=files, cwd=source, check=True)
            env = os.environ | {
                "CARGO_TARGET_DIR": str(FOLDER / "target"),
                "CARGO_INCREMENTAL": "0",
                "CARGO_PROFILE_DEV_DEBUG": "false",
            }
            command = ["cargo", "build", "--locked", "--quiet", "--bin", "daybook"]
            subprocess.run(command, cwd=source, env=env, check=True)
            (FOLDER / "target/debug/daybook").rename(binary)
    return binary


if __name__ == "__main__":
    if are_available():
        print(*(build(version).name for version in RELEASES))
    else:
        print(f"skipped: {NO_HISTORY}")
