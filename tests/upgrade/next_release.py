"""Builds this tree as a next release, with a new message, stored format and answer."""

import os
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]
IS_NEW = "daybook_format::ClusterVersion(6)"
GREETING = f"""if connection.version >= {IS_NEW} {{
    frame::send(&mut connection.stream, &"hello").await?;
    let _: String = frame::receive(&mut connection.stream, GREETING_BYTES).await?;
}}"""

# Each is a file, a text in it, and what replaces that text.
EDITS = [
    ("Cargo.toml", '"\nedition', '-next"\nedition'),
    (
        "crates/cli/Cargo.toml",
        "[lints]",
        '[[bin]]\nname = "daybook-next"\npath = "src/main.rs"\n[lints]',
    ),
    ("crates/format/src/version.rs", "NEWEST: Self = Self(5)", "NEWEST: Self = Self(6)"),
    # A message that an older peer would take for something else.
    (
        "crates/cluster/src/handshake.rs",
        "connection.agree(membership, theirs)?;",
        f"connection.agree(membership, theirs)?; {GREETING}",
    ),
    # A stored format, of the read log's batches, that an older projection could not read.
    (
        "crates/read-log/src/lib.rs",
        "let Ok(batch) = batch else { return };",
        f"""let Ok(mut batch) = batch else {{ return }};
        let stored = projection.view().latest().get(daybook_format::key::VERSION);
        if stored.ok().flatten().is_some_and(|found| found.value[0] == {IS_NEW}.0) {{
            batch[KEY_BYTES] += 100;
        }}""",
    ),
    (
        "crates/evidence/src/read_log/batch.rs",
        "match input.byte()? {",
        "match input.byte()? % 100 {",
    ),
    # An answer.
    (
        "crates/session/src/host/functions.rs",
        '|_, _| Ok("public".into())',
        f"""|host, _| Ok(match crate::version::version_at(host.view.snapshot())? >= {IS_NEW} {{
            true => "next".into(),
            false => "public".into(),
        }})""",
    ),
]


def build() -> Path:
    """The copy has another version, so it shares only the libraries' builds with this tree."""
    target = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
    copy, profile = target / "next-release", os.environ.get("UPGRADE_PROFILE", "dev")
    names = ["Cargo.toml", "Cargo.lock", "rust-toolchain.toml"]
    sources = [ROOT / name for name in names] + list((ROOT / "crates").rglob("*"))
    wanted = {file.relative_to(ROOT): file.read_bytes() for file in sources if file.is_file()}
    for name, old, new in EDITS:
        text = wanted[Path(name)].decode()
        assert old in text, f"{name} no longer has {old!r}"
        wanted[Path(name)] = text.replace(old, new).encode()
    for stale in copy.rglob("*"):
        if stale.is_file() and stale.relative_to(copy) not in wanted:
            stale.unlink()
    for path, contents in wanted.items():
        if not (copy / path).exists() or (copy / path).read_bytes() != contents:
            (copy / path).parent.mkdir(parents=True, exist_ok=True)
            (copy / path).write_bytes(contents)
    command = ["cargo", "build", "--offline", "--quiet", "--bin", "daybook-next"]
    command += ["--profile", profile, "--target-dir", str(target)]
    subprocess.run(command, cwd=copy, check=True)
    return target / ("debug" if profile == "dev" else profile) / "daybook-next"
