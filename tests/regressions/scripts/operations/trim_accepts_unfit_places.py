"""`archive trim` and `rotate-key` accept keys that `restore` refuses, or that lie in an archive.

`archive set` also accepts one archive inside another.
Expected (docs/trimming.md): each refuses. With CONTROL=1 all is apart and sound, and each accepts.
"""

import os
import shutil

from rig import Cluster, run
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, Cluster() as other:
        archives, wrong = Archives(c), []
        holder = c.scratch if CONTROL else archives.one

        def expect(reason: str, *words: object) -> None:
            done = archives.run(*words)
            is_refused = done.returncode == 1 and reason in done.stderr
            if not (done.returncode == 0 if CONTROL else is_refused):
                wrong.append(f"{words[0]} ({reason}) exits with {done.returncode}: {done.stderr!r}")

        for command in (["trim", "--keep-mib", "0"], ["rotate-key"]):
            mixed = archives.copy_keys(c.scratch / f"mixed-{command[0]}")
            shutil.copy(c.config if CONTROL else other.config, mixed)
            expect("another cluster", *command, "--keys", mixed)
            inner = archives.copy_keys(holder / f"keys-{command[0]}")
            expect("lies in the archive", *command, "--keys", inner)
        expect("one copy", "set", archives.one, archives.two, holder / "three")
        return wrong


run(check)
