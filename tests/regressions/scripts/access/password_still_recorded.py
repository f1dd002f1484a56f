"""Passwords still enter the read log (S11): in built statements, and in refused scripts with a stray quote.

Steps: an administrator sends each text below. A role with only SELECT on daybook.reads then looks for the passwords.
Expected: none (P83). Got: all. CONTROL=1 sends the forms that the fix knows.
"""

import contextlib
import os
import time

import psycopg
from rig import Cluster, run

VERB = (
    "CASE WHEN EXISTS (SELECT FROM pg_roles WHERE rolname = 'dba') THEN 'ALTER' ELSE 'CREATE' END"
)
STAFF = "".join(f", ('user{n}', 'a-long-enough-secret-{n}')" for n in range(500))
BUILD = "SELECT format('CREATE ROLE %I LOGIN PASSWORD %L', n, p) FROM v"
TEXTS = {
    "create or alter, with %s": f"SELECT format('%s ROLE dba LOGIN PASSWORD %s', {VERB}, quote_literal('@'))",
    "create or alter, with %3$L": f"SELECT format('%1$s ROLE %2$I LOGIN PASSWORD %3$L', {VERB}, 'dba', '@')",
    "a stray quote and IDENTIFIED BY": "INSERT INTO staff VALUES ('O'Brien'); CREATE USER dba IDENTIFIED BY '@'",
    "a stray quote and PASWORD": "INSERT INTO staff VALUES ('O'Brien'); CREATE ROLE dba PASWORD '@'",
    "a refused list of over 16 KiB": f"WITH v(n, p) AS (VALUES ('dba', '@'){STAFF}) {BUILD} WHERE typo",
}
KNOWN = {
    "create or alter, with %L": f"SELECT format('%s ROLE dba LOGIN PASSWORD %L', {VERB}, '@')",
    "a stray quote": "INSERT INTO staff VALUES ('O'Brien'); CREATE ROLE dba PASSWORD '@'",
    "a short refused list": f"WITH v(n, p) AS (VALUES ('dba', '@')) {BUILD} WHERE typo",
}


def check() -> list[str]:
    texts = KNOWN if os.environ.get("CONTROL") == "1" else TEXTS
    with Cluster() as c:
        admin = c.connect()
        admin.execute("CREATE TABLE staff (name text)")
        admin.execute(
            "CREATE ROLE officer LOGIN PASSWORD 'pw'; GRANT SELECT ON daybook.reads TO officer"
        )
        for n, text in enumerate(texts.values()):
            with contextlib.suppress(psycopg.ProgrammingError):
                admin.execute(text.replace("@", f"Tr0ub4dor{n}"))
        time.sleep(1)
        officer = c.connect(user="officer", password="pw")
        seen = str(officer.execute("SELECT statement, parameters FROM daybook.reads").fetchall())
        return [
            f"{what}: the password is recorded"
            for n, what in enumerate(texts)
            if f"Tr0ub4dor{n}" in seen
        ]


run(check)
