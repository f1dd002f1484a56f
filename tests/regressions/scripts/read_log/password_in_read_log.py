"""A role's password enters the read log, for ever, and the privacy officer can log in with it.

Steps, for three roles that are to be superusers:
- A script that creates the role has an unescaped apostrophe in an earlier line, as in 'O'Brien'. It is refused with
  42601. The administrator mends it and sends it again. The script starts with an INSERT for one role, and with a
  CREATE TABLE for another.
- The third is made by psql's idiom for a role that may exist: SELECT 'CREATE ROLE ...' WHERE NOT EXISTS ... \\gexec.
A role that holds only SELECT on daybook.reads then looks for the passwords.
Expected: none. docs/read-log.md: "No role's password is recorded", and "Any refused text is cut at the word PASSWORD".
Got: all three in clear, and each logs in. The log is never trimmed, so every backup has them too.

With CONTROL=1 the scripts have another syntax error, and the third role is made by a plain CREATE ROLE.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
PASSWORDS = {"dba1": "Tr0ub4dor1", "dba2": "Tr0ub4dor2", "dba3": "Tr0ub4dor3"}


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute("""
            CREATE TABLE staff (name text);
            CREATE ROLE officer LOGIN PASSWORD 'pw';
            GRANT SELECT ON daybook.reads TO officer""")
        create = {
            role: f"CREATE ROLE {role} LOGIN SUPERUSER PASSWORD '{it}'"
            for role, it in PASSWORDS.items()
        }
        for role, start in [("dba1", ""), ("dba2", "CREATE TABLE sites (name text);\n")]:
            script = start + "INSERT INTO staff VALUES ({});\n" + create[role]
            with contextlib.suppress(psycopg.errors.SyntaxError):
                admin.execute(script.format("'Brien' +" if CONTROL else "'O'Brien'"))
            admin.execute(script.format("'O''Brien'"))
        if not CONTROL:
            quoted = create["dba3"].replace("'", "''")
            missing = (
                f"SELECT '{quoted}' WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = 'dba3')"
            )
            assert admin.execute(missing).fetchall() == [(create["dba3"],)]
        admin.execute(create["dba3"])
        admin.execute("SELECT 'the end'")

        officer, wrong = c.connect(user="officer", password="pw"), []
        records = (
            "SELECT concat(statement, ' ', parameters) FROM daybook.reads WHERE role = 'admin'"
        )
        wait_for("the records", lambda: "the end" in str(officer.execute(records).fetchall()))
        for (text,) in officer.execute(records).fetchall():
            for role, password in PASSWORDS.items():
                if password in text:
                    c.connect(user=role, password=password).close()
                    wrong.append(
                        f"the officer logged in as {role} with the password in {text.strip()!r}"
                    )
        return wrong


run(check)
