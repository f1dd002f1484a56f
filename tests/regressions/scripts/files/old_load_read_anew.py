"""A file that 0.3.0 loaded is loaded again after the upgrade, if one of its values is now read otherwise.

Steps: import with 0.3.0, upgrade, and run the same command on the same file.
Expected: "already loaded", or a refusal (P23). Got: exit 0, and every row twice.

CONTROL=1 does not upgrade.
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


def check() -> list[str]:
    wrong: list[str] = []
    cases = [
        ("CHAR(3)", 'id,v\n1,abc\n2,""\n', []),
        ("FLOAT8", "id;v\n1;1.250\n2;3\n", ["--decimal", "comma"]),
        ("DATE[]", "id,v\n1,{01/02/2024}\n2,{}\n", ["--dates", "dmy"]),
    ]
    new, rig.DAYBOOK = rig.DAYBOOK, OLD
    with Cluster() as c:
        with c.connect() as db:
            for n, (ty, text, flags) in enumerate(cases):
                db.execute(f"CREATE TABLE t{n} (id INT, v {ty})")
                load(c, text, "--table", f"t{n}", *flags).check_returncode()
        if not CONTROL:
            c.stop(*c.ports)
            rig.DAYBOOK = new
            c.start(*c.ports)
            c.settle()
        with c.connect() as db:
            for n, (ty, text, flags) in enumerate(cases):
                said = load(c, text, "--table", f"t{n}", *flags)
                found = db.execute(f"SELECT id, v::text FROM t{n}").fetchall()
                if len(found) != 2:
                    wrong.append(f"{ty}: {found} after {said.stdout.strip()!r}")
    return wrong


run(check)
