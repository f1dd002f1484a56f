"""A dump of data alone still loads again the rows of a stopped whole dump, if that ran with `--again`.

Steps: load a whole dump as a trial, and drop its tables. The real load needs `--again`, and stops at a value. Correct
that in PostgreSQL, dump with `--data-only` since the tables exist, and import that with no option.
Expected: a refusal (files.md; P23). Got: exit 0, and each row of the first table twice.

CONTROL=1 makes no trial, so the load that stops has no label.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = (
    "CREATE TABLE public.fills (\n    rx integer\n);\n"
    "CREATE TABLE public.prices (\n    amount numeric\n);\n"
)
ROWS = "COPY public.fills (rx) FROM stdin;\n1\n2\n\\.\n\nCOPY public.prices (amount) FROM stdin;\n{}\n\\.\n"


def load(c: Cluster, text: str, *options: str):
    file = c.scratch / "dump.sql"
    file.write_text(
        f"--\n-- PostgreSQL database dump\n--\n\n{text}\n--\n-- PostgreSQL database dump complete\n--\n"
    )
    return daybook("import", "--config", c.config, *options, file)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        if not CONTROL:
            load(c, SCHEMA + ROWS.format(1)).check_returncode()
            db.execute("DROP TABLE fills, prices")
        stopped = load(c, SCHEMA + ROWS.format("NaN"), *([] if CONTROL else ["--again", "real"]))
        assert "The schema was created" in stopped.stderr, stopped
        done = load(c, ROWS.format(0))
        fills = db.execute("SELECT rx FROM fills ORDER BY rx").fetchall()
        return [] if fills == [(1,), (2,)] else [f"exit {done.returncode}, and fills has {fills}"]


run(check)
