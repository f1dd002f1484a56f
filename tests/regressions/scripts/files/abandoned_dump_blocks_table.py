"""One abandoned dump of data alone makes every later dump for that table need `--again`, for ever.

Steps: a dump stops; the table is emptied; other dumps are imported.
Expected: they load, as in 0.3.0, since no row of the first is left. Got: each is refused.

CONTROL=1 leaves out the dump that stops.
"""

import os
import subprocess

import rig
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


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

    def rows(text: str) -> str:
        return dump(f"COPY public.t (n) FROM stdin;\n{text}\\.\n")

    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n INT)")
        if not CONTROL:
            assert load(c, rows("1\nx\n"), "--part-rows", "1").returncode == 1
        db.execute("TRUNCATE t")
        load(c, rows("1\n2\n"), "--again", "2").check_returncode()
        for month in (3, 4):
            said = load(c, rows(f"{month}\n"))
            if said.returncode:
                wrong.append(f"the dump of month {month}: {said.stderr.strip()}")
    return wrong


run(check)
