"""`verify` says ok, and `restore` nothing, though a snapshot's manifest is lost or one of its files has decayed.

Expected (docs/backup.md, docs/snapshots.md): `verify` fails and names the file, and `restore` warns.
Another archive's snapshots are not missed in a copy of it. With CONTROL=1 no file is harmed.
"""

import os
import shutil
from pathlib import Path

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def decay(file: Path) -> None:
    content = bytearray(file.read_bytes())
    content[60] ^= 1
    file.write_bytes(content)


def lose(file: Path) -> None:
    file.unlink()


def lose_all(file: Path) -> None:
    shutil.rmtree(file.parent)


def judge(c: Cluster, what: str, archive: Path, harmed: str | None) -> list[str]:
    shutil.rmtree(c.scratch / "new", ignore_errors=True)
    checked = daybook("verify", "--data", archive, "--keys", c.dir)
    restored = daybook("restore", "--from", archive, "--keys", c.dir, "--dir", c.scratch / "new")
    return [
        f"{what}: {done.args[1]} exits with {done.returncode}, and says {done.stderr!r}"
        for done, code in [(checked, 1 if harmed else 0), (restored, 0)]
        if done.returncode != code or (harmed not in done.stderr if harmed else done.stderr)
    ]


def check() -> list[str]:
    with Cluster(projections=2) as c:
        one, two, copy = (c.scratch / name for name in ("one", "two", "copy"))

        def archive(*words: object) -> None:
            daybook("archive", *words, "--config", c.config).check_returncode()

        archive("set", one)
        archive("snapshot")
        archive("stop")
        shutil.copytree(one, two)
        archive("set", one)
        archive("snapshot")
        archive("set", one, two)
        archive("stop")
        wrong = judge(c, "a copy that has gone on by itself", two, None)
        for folder, harm in [
            ("store", decay),
            ("snapshots", decay),
            ("snapshots", lose),
            ("snapshots", lose_all),
        ]:
            shutil.rmtree(copy, ignore_errors=True)
            shutil.copytree(one, copy)
            newest = max((one / folder).iterdir())
            if not CONTROL:
                harm(newest)
            wrong += judge(c, f"{harm.__name__} in {folder}", one, None if CONTROL else newest.name)
            shutil.rmtree(one)
            copy.rename(one)
        return wrong


run(check)
