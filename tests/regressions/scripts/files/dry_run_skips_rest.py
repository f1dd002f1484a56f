"""`--dry-run` says "checked the dump's statements", and tries none, once the dump's first part is loaded.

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


def dry(c: Cluster) -> list[str]:
    body = "CREATE TABLE public.b (\n    n integer\n);\nINSERT INTO public.b VALUES (1);\n"
    if not CONTROL:
        load(c, body).check_returncode()
    done = load(c, body + "CREATE TRIGGER nonsense;\n", "--dry-run")
    return [f"with a statement that cannot run: {done.stdout.strip()}"] * (
        "checked the dump's statements" in done.stdout
    )


def check() -> list[str]:
    with Cluster() as c:
        return dry(c)


run(check)
