"""A dump of data alone loads again the rows that a stopped whole dump had loaded.

Steps: import a whole dump, which stops at a value that Daybook lacks, and says "The schema was created". Correct the value
in PostgreSQL. Since the tables exist, dump again with `--data-only`, and import that.
Expected: a refusal, as for "a dump of data alone while another's load into one of its tables is unfinished" (files.md; P23).
Got: exit 0, and every row of the first table twice.

With CONTROL=1 the dump that stops is of data alone too.
"""

import os
import subprocess

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = (
    "CREATE TABLE public.fills (\n    rx integer\n);\n"
    "CREATE TABLE public.prices (\n    amount numeric\n);\n"
)


def rows(first: int, amount: str) -> str:
    return (
        f"COPY public.fills (rx) FROM stdin;\n{first}\n{3 - first}\n\\.\n\n"
        f"COPY public.prices (amount) FROM stdin;\n{amount}\n\\.\n"
    )


def load(c: Cluster, text: str) -> subprocess.CompletedProcess[str]:
    file = c.scratch / "dump.sql"
    file.write_text(
        f"--\n-- PostgreSQL database dump\n--\n\n{text}\n"
        "--\n-- PostgreSQL database dump complete\n--\n"
    )
    return daybook("import", "--config", c.config, file)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        if CONTROL:
            db.execute(SCHEMA)
        assert load(c, ("" if CONTROL else SCHEMA) + rows(1, "NaN")).returncode == 1
        # In another order, so that the control's two dumps are not known as one.
        done = load(c, rows(2 if CONTROL else 1, "0"))
        fills = db.execute("SELECT rx FROM fills ORDER BY rx").fetchall()
        return [] if fills == [(1,), (2,)] else [f"exit {done.returncode}, and fills has {fills}"]


run(check)
