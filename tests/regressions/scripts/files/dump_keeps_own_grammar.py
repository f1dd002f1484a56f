"""Definitions that Daybook takes go through pg_dump, to PostgreSQL and to `daybook import`.
Expected: both load the dump, and then answer as the original does.

  default: a default with `AT TIME ZONE`, `IN` or `NOT` had no parentheses
  words:   reserved words were names without quotes
  forms:   a subquery without an alias, and other forms that PostgreSQL 15 lacks
  escapes: `import` lost its place after an escaped quote, or a name with two dollar signs
CONTROL=1 writes each as PostgreSQL's own dump would.
"""

import os
import subprocess
import sys
from pathlib import Path

import psycopg
from rig import Cluster, daybook, run

sys.path.append(str(Path(__file__).parents[3] / "common"))
import servers

CONTROL = os.environ.get("CONTROL") == "1"
TABLE = """CREATE TABLE t (n int DEFAULT -1, "desc" text, a$b$ int, at timestamp, x bool, y bool)"""
#: Each is a statement and what fills its gaps, first for the bug and then for the control.
CASES = {
    "default": (
        """ALTER TABLE t ALTER at SET DEFAULT {}, ALTER x SET DEFAULT {}, ALTER y SET DEFAULT {};
        CREATE VIEW v AS SELECT n, at IS NULL AS lacks, x, y FROM t""",
        ["now() AT TIME ZONE 'utc'", "1 IN (1, 2)", "NOT true"],
        ["(now() AT TIME ZONE 'utc')", "(1 IN (1, 2))", "(NOT true)"],
    ),
    "words": (
        """ALTER TABLE t ADD CHECK (left({0}, 1) <> '');
        CREATE VIEW v AS WITH w({1}) AS (SELECT 1)
        SELECT coalesce({0}, current_role::text), {1} FROM t, w""",
        ["DESC", "end"],
        ['"desc"', '"end"'],
    ),
    "forms": (
        "CREATE VIEW v AS SELECT substr({}), {} = true AS same, {} IS NULL AS lacks FROM {}",
        ["'abc' FROM 2 FOR 1", "n = 1", "current_timestamp()", "(SELECT n FROM t)"],
        ["'abc', 2, 1", "(n = 1)", "current_timestamp", "(SELECT n FROM t) s"],
    ),
    "escapes": (
        "CREATE VIEW v AS SELECT {} AS word, {} FROM t",
        [r"E'it\'s'", "a$b$"],
        ["'it''s'", '"a$b$"'],
    ),
}


def answer(url: str, schema: str) -> list[tuple[object, ...]]:
    with psycopg.connect(url) as db:
        db.execute(f"INSERT INTO {schema}.t DEFAULT VALUES")
        return db.execute(f"SELECT * FROM {schema}.v").fetchall()


def check() -> list[str]:
    wrong = []
    with Cluster() as c, Cluster() as second, servers.postgres() as postgres, c.connect() as db:
        for case, (sql, *gaps) in CASES.items():
            schema, file = f"of_{case}", c.scratch / f"{case}.sql"
            db.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}; {TABLE}")
            db.execute(sql.format(*gaps[CONTROL]))
            subprocess.run(["pg_dump", "-n", schema, "-f", file, c.url], check=True, timeout=60)
            expected = answer(c.url, schema)
            psql = ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", str(file), postgres]
            for url, done in [
                (postgres, subprocess.run(psql, capture_output=True, text=True, check=False)),
                (second.url, daybook("import", "--url", second.url, file)),
            ]:
                found = done.stderr if done.returncode else answer(url, schema)
                if found != expected:
                    wrong.append(f"{case}: expected {expected}, got {found!r:.200}")
    return wrong


run(check)
