"""Two kinds of dump that W10 still miscounts, with exit 0.

(a) A dump with ON CONFLICT DO NOTHING is "already loaded" though its rows or its table are gone.
(b) A dump that 0.3.0 began loads rows twice if a loaded line at the start of a part has changed.

CONTROL=1 leaves out ON CONFLICT, and begins (b) with the new binary.
"""

import os
import subprocess

import rig
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"


def load(c: Cluster, text: str, *flags: str) -> subprocess.CompletedProcess[str]:
    path = c.scratch / "file"
    path.write_text(text)
    command = [rig.DAYBOOK, "import", "--config", str(c.config), *flags, str(path)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def dump(body: str) -> str:
    return f"--\n-- PostgreSQL database dump\n{body}-- PostgreSQL database dump complete\n"


def rows(*values: object) -> str:
    return dump("COPY public.t (n) FROM stdin;\n" + "".join(f"{it}\n" for it in values) + "\\.\n")


def make(c: Cluster) -> None:
    c.connect().execute("CREATE TABLE k (n INT PRIMARY KEY); CREATE TABLE t (n INT)")
    assert load(c, rows(1, 2, 3, 4, "x"), "--part-rows", "2").returncode == 1


def check() -> list[str]:
    wrong: list[str] = []

    text = dump(f"INSERT INTO public.k VALUES (1){'' if CONTROL else ' ON CONFLICT DO NOTHING'};\n")
    with Stored(THIS_BUILD if CONTROL else "0.3.0", make) as c, c.connect() as db:
        load(c, text).check_returncode()
        for change in ("TRUNCATE k; INSERT INTO k VALUES (2)", "DROP TABLE k"):
            db.execute(change)
            if "already loaded" in (said := load(c, text)).stdout:
                wrong.append(f"after {change}: {said.stdout.strip()}")
        said = load(c, rows(1, 2, 30, 4, 5), "--part-rows", "2")
        found = [n for (n,) in db.execute("SELECT n FROM t ORDER BY n")]
        if len(found) != len(set(found)):
            wrong.append(f"{found} after {said.stdout.strip()!r}")
    return wrong


run(check)
