"""A file that 0.3.0 loaded is loaded again after the upgrade, if one of its values is now read otherwise.

Steps: import with 0.3.0, upgrade, and run the same command on the same file.
Expected: "already loaded", or a refusal (P23). Got: exit 0, and every row twice.

"""

import subprocess

import rig
from rig import Cluster, run
from stored import Stored

CASES = [
    ("CHAR(3)", 'id,v\n1,abc\n2,""\n', []),
    ("FLOAT8", "id;v\n1;1.250\n2;3\n", ["--decimal", "comma"]),
    ("DATE[]", "id,v\n1,{01/02/2024}\n2,{}\n", ["--dates", "dmy"]),
]


def load(c: Cluster, text: str, *flags: str) -> subprocess.CompletedProcess[str]:
    path = c.scratch / "file"
    path.write_text(text)
    command = [rig.DAYBOOK, "import", "--config", str(c.config), *flags, str(path)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def make(c: Cluster) -> None:
    with c.connect() as db:
        for n, (ty, text, flags) in enumerate(CASES):
            db.execute(f"CREATE TABLE t{n} (id INT, v {ty})")
            load(c, text, "--table", f"t{n}", *flags).check_returncode()


def check() -> list[str]:
    wrong: list[str] = []
    with Stored("0.3.0", make) as c, c.connect() as db:
        for n, (ty, text, flags) in enumerate(CASES):
            said = load(c, text, "--table", f"t{n}", *flags)
            found = db.execute(f"SELECT id, v::text FROM t{n}").fetchall()
            if len(found) != 2:
                wrong.append(f"{ty}: {found} after {said.stdout.strip()!r}")
    return wrong


run(check)
