"""Builds earlier releases from this repository's history."""

import fcntl
import os
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]
COMMITS = {"0.1.0": "d5f1f83", "0.2.0": "ce69305", "0.3.0": "28f26ee", "0.4.0": "4021efe"}
NO_HISTORY = "this checkout lacks the history that earlier releases are built from"


def are_available() -> bool:
    commands = [["git", "cat-file", "-e", commit] for commit in COMMITS.values()]
    runs = [subprocess.run(it, cwd=ROOT, check=False, capture_output=True) for it in commands]
    return all(run.returncode == 0 for run in runs)


def build(version: str) -> Path:
    """The release has another version, so it shares only the libraries' builds with this tree."""
    target = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
    source, name = target / "releases" / version, f"daybook-{version.replace('.', '-')}"
    source.mkdir(parents=True, exist_ok=True)
    binary = source / "daybook"
    with (source / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not binary.exists():
            archive = subprocess.check_output(["git", "archive", COMMITS[version]], cwd=ROOT)
            subprocess.run(["tar", "-xm"], input=archive, cwd=source, check=True)
            with (source / "crates/cli/Cargo.toml").open("a") as manifest:
                manifest.write(f'\n[[bin]]\nname = "{name}"\npath = "src/main.rs"\n')
            command = ["cargo", "build", "--locked", "--quiet", "--bin", name]
            env = os.environ | {"CARGO_TARGET_DIR": str(target), "CARGO_INCREMENTAL": "0"}
            subprocess.run(command, cwd=source, env=env, check=True)
            (target / "debug" / name).rename(binary)
    return binary
