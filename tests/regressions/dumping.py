"""A dump's way into PostgreSQL."""

import os
import subprocess

import psycopg
from rig import Cluster
from servers import postgres

REFUSALS = ("0A000", "42883", "42P17", "2BP01")


def command(*words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(words, capture_output=True, text=True, timeout=60, check=False, cwd="/")


def unrestored(cases: dict[str, str]) -> list[str]:
    """Runs each case in a schema of its name. Gives a line for each that Daybook takes and PostgreSQL does not get."""
    wrong = []
    with Cluster() as c, c.connect() as db, postgres() as target:
        for case, sql in cases.items():
            try:
                db.execute(f"CREATE SCHEMA {case}; SET search_path = {case}; {sql}")
            except psycopg.Error as error:
                if error.sqlstate not in REFUSALS or os.environ.get("CONTROL") == "1":
                    raise
                continue
            file = str(c.scratch / f"{case}.dump")
            done = command("pg_dump", "-Fc", "-n", case, "-f", file, c.url)
            if not done.returncode:
                done = command("pg_restore", "--exit-on-error", "-d", target, file)
            if done.returncode:
                wrong.append(f"{case}: expected a restore, got {done.stderr.splitlines()[0]}")
    return wrong
