"""A dump of `--rows-per-insert` has its statements counted as rows.

CONTROL=1 leaves the trigger out.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def load(c: Cluster, body: str, *options: str):
    file = c.scratch / "dump.sql"
    file.write_text(
        f"--\n-- PostgreSQL database dump\n--\n\n{body}\n--\n-- PostgreSQL database dump complete\n--\n"
    )
    return daybook("import", "--url", c.url, *options, file)


def count(c: Cluster) -> list[str]:
    rows = ";\nINSERT INTO public.a VALUES " if CONTROL else ",\n\t"
    done = load(
        c,
        f"CREATE TABLE public.a (\n    n integer\n);\nINSERT INTO public.a VALUES (1){rows}(2){rows}(3);\n",
    )
    return [f"of 3 rows: {done.stdout.strip()}"] * ("1 rows" in done.stdout)


def check() -> list[str]:
    with Cluster() as c:
        return count(c)


run(check)
