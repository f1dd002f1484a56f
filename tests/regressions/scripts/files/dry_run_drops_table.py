"""`import --dry-run` of a dump drops a live table and commits, and says "nothing was written".

Steps: a table has 100 rows. A script from `pg_restore --single-transaction --clean --if-exists -f` is tried with
`daybook import --dry-run`. Such a script has BEGIN at its top and COMMIT at its end. The text below is PostgreSQL 15's.
Then the same script without --clean is loaded in earnest, for a new table.
Expected: "Every statement but the rows is tried and rolled back ... --dry-run stops here" (docs/files.md), or a refusal.
Got: the dry run exits with 0, and the table is an empty new one. The real load commits its tables in the rehearsal, then
fails on "already exists" and says that it loaded nothing. So does every later run.

CONTROL=1 leaves out BEGIN and COMMIT, as pg_restore does without --single-transaction.
"""

import os

import psycopg
from rig import Cluster, daybook, run

BEGIN, COMMIT = ("", "") if os.environ.get("CONTROL") == "1" else ("BEGIN;", "COMMIT;")
DUMP = """--
-- PostgreSQL database dump
--

{begin}

SET statement_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);

{clean}
CREATE TABLE public.{table} (
    id integer NOT NULL,
    drug text
);

COPY public.{table} (id, drug) FROM stdin;
1\ta
2\tb
\\.

{commit}

--
-- PostgreSQL database dump complete
--

"""


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:

        def count(table: str) -> int | None:
            try:
                return db.execute(f"SELECT count(*) FROM {table}".encode()).fetchall()[0][0]
            except psycopg.errors.UndefinedTable:
                return None

        db.execute("CREATE TABLE dispensed (id INT NOT NULL, drug TEXT)")
        db.execute("INSERT INTO dispensed SELECT n, 'live' FROM generate_series(1, 100) n")
        file, clean = c.scratch / "dump.sql", "DROP TABLE IF EXISTS public.dispensed;"
        file.write_text(DUMP.format(begin=BEGIN, commit=COMMIT, clean=clean, table="dispensed"))
        done = daybook("import", "--config", c.config, "--dry-run", file)
        if (rows := count("dispensed")) != 100:
            wrong.append(
                f"the dry run said {done.stdout.strip()!r}, exit {done.returncode}; 100 rows became {rows}"
            )

        file.write_text(DUMP.format(begin=BEGIN, commit=COMMIT, clean="", table="fresh"))
        done = daybook("import", "--config", c.config, file)
        if (rows := count("fresh")) != (2 if done.returncode == 0 else None):
            wrong.append(f"the load said {done.stderr.strip()!r}, and left a table of {rows} rows")
    return wrong


run(check)
