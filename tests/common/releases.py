"""Builds the previous release from this repository's history, to run beside this build."""

import fcntl
import os
import shutil
import subprocess
from pathlib import Path

ROOT = Path(__file__).absolute().parents[2]
FOLDER = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "releases"
VERSION, COMMIT = "0.6.0", "2a949e50"
#: Names its binary to the regression scripts. If it is set already, nothing is built.
VARIABLE = "DAYBOOK_SIXTH"
NO_HISTORY = f"this checkout lacks the history that {VERSION} is built from"


def is_available() -> bool:
    command = ["git", "cat-file", "-e", COMMIT]
    has_commit = subprocess.run(command, cwd=ROOT, check=False, capture_output=True).returncode == 0
    return has_commit or VARIABLE in os.environ


def build() -> Path:
    if given := os.environ.get(VARIABLE):
        return Path(given)
    binary, source = FOLDER / f"daybook-{VERSION}", FOLDER / "source"
    if binary.exists():
        return binary
    FOLDER.mkdir(parents=True, exist_ok=True)
    with (FOLDER / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not binary.exists():
            shutil.rmtree(source, ignore_errors=True)
            source.mkdir()
            archive = ["git", "archive", COMMIT]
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
    print(build().name if is_available() else f"skipped: {NO_HISTORY}")
