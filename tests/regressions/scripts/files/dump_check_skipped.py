"""`import` says "already loaded" of a dump with no rows, though what it made is gone.

Steps: load a table's post-data section as a trial, drop the table and make it again, and load the section again. It has a
check that is NOT VALID, which pg_dump writes with no ONLY, or a grant.
Expected: "A dump with no rows is refused if anything that it made has been dropped" (files.md). Got: exit 0, and no check.

CONTROL=1 makes no trial.
"""

import os

import psycopg
from rig import Cluster, daybook, run

DUMP = (
    "--\n-- PostgreSQL database dump\n--\n\n"
    "ALTER TABLE public.fills\n    ADD CONSTRAINT positive CHECK ((mg > 0)) NOT VALID;\n\n"
    "--\n-- PostgreSQL database dump complete\n--\n"
)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        file = c.scratch / "post.sql"
        file.write_text(DUMP)
        for _ in range(1 if os.environ.get("CONTROL") == "1" else 2):
            db.execute("DROP TABLE IF EXISTS fills; CREATE TABLE fills (mg INT)")
            done = daybook("import", "--config", c.config, file)
        try:
            db.execute("INSERT INTO fills VALUES (-1)")
        except psycopg.IntegrityError:
            return []
        return [] if done.returncode else [f"-1 is taken, after exit 0 and {done.stdout.strip()!r}"]


run(check)
