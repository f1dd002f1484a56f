"""0.3.0's `import`, on another machine, loads again the parts of a dump that the new one has loaded.

Steps: import a dump with the new binary, and run the same command with that of 0.3.0.
Expected: no row twice (P23). Got: exit 0, and all parts but the first twice.

CONTROL=1 uses the new binary both times.
"""

import os
import subprocess

import rig
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
OLD = os.environ["DAYBOOK_THIRD"]


def load(
    c: Cluster, text: str, *flags: str, binary: str | None = None
) -> subprocess.CompletedProcess[str]:
    path = c.scratch / "file"
    path.write_text(text)
    command = [binary or rig.DAYBOOK, "import", "--config", str(c.config), *flags, str(path)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def dump(body: str) -> str:
    return f"--\n-- PostgreSQL database dump\n{body}-- PostgreSQL database dump complete\n"


def check() -> list[str]:
    wrong: list[str] = []
    text = dump("COPY public.t (n) FROM stdin;\n1\n2\n3\n4\n\\.\n")
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n INT)")
        load(c, text, "--part-rows", "2").check_returncode()
        said = load(c, text, "--part-rows", "2", binary=None if CONTROL else OLD)
        found = [n for (n,) in db.execute("SELECT n FROM t ORDER BY n")]
        if found != [1, 2, 3, 4]:
            wrong.append(f"{found} after {said.stdout.strip()!r}")
    return wrong


run(check)
