"""A dump made with `pg_dump --quote-all-identifiers` fails after loading, and cannot be resumed.

Steps: import such a dump of data alone; and resume one with a schema that stopped.
Expected: exit 0, as in 0.3.0. Got: "does not exist", then "emptied or dropped ... add --again".

CONTROL=1 writes public.t without the quotes.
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
    a, b = ("public.a", "public.b") if CONTROL else ('"public"."a"', '"public"."b"')
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE a (n INT)")
        for attempt in ("first", "second"):
            said = load(c, dump(f'COPY {a} ("n") FROM stdin;\n1\n2\n\\.\n'))
            if said.returncode:
                wrong.append(f"data alone, {attempt} run: {said.stderr.strip()}")
        start = f'CREATE TABLE {b} (\n    "n" integer\n);\nCOPY {b} ("n") FROM stdin;\n1\n'
        assert load(c, dump(start + "x\n\\.\n"), "--part-rows", "1").returncode == 1
        said = load(c, dump(start + "2\n\\.\n"), "--part-rows", "1")
        if said.returncode:
            wrong.append(f"resuming: {said.stderr.strip()}")
    return wrong


run(check)
