"""daybook.readers() leaves out roles that were shown the record, although the read log has their statements.

Steps: each role in CASES sends its statement, and is shown record 1 of rx, in a result or in an error.
Then ask daybook.readers('rx', '1').
Expected: every role that was shown the record is listed, as certain or possible. Refusing the statement,
or keeping the row out of the error, is right too.
Got: none of them is listed. A name in single quotes is a table to the binder and a string to readers().
A write whose error quotes the row is recorded only as a refusal. A join's key is tried on rows that WHERE rejects.
"""

import time

import psycopg
from rig import Cluster, run

SECRET = "Patient-Zero"
CASES = [
    "SELECT * FROM 'rx'",
    "SELECT * FROM public.'rx' WHERE id = 1",
    "SELECT * FROM 'history'('rx')",
    "SELECT * FROM history('public.''rx''')",
    "SELECT * FROM daybook.'changes'(0)",
    "UPDATE rx SET quantity = -1 WHERE id = 1",
    "DELETE FROM rx WHERE id = 1 AND patient::int = 0",
    "INSERT INTO rx VALUES (1, '', 1) ON CONFLICT (id) DO UPDATE SET quantity = -1",
    "SELECT * FROM rx FULL JOIN other ON other.n = rx.patient::int WHERE rx.id = 999",
]


def is_shown(db: psycopg.Connection, sql: str) -> bool:
    try:
        result = db.execute(sql)
        return SECRET in str(result.fetchall() if result.description else "")
    except psycopg.Error as error:
        return SECRET in str(error)


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute(f"""
            CREATE TABLE rx (id int PRIMARY KEY, patient text, quantity int CHECK (quantity > 0));
            CREATE TABLE other (n int);
            INSERT INTO rx VALUES (1, '{SECRET}', 30);
            INSERT INTO other VALUES (1)""")
        shown = {}
        for number, sql in enumerate(CASES):
            role = f"clerk{number}"
            admin.execute(
                f"CREATE ROLE {role} LOGIN PASSWORD 'pw'; GRANT ALL ON rx, other TO {role}"
            )
            with c.connect(user=role, password="pw") as db:
                if is_shown(db, sql):
                    shown[role] = sql
        time.sleep(2)
        listed = {role for (role,) in admin.execute("SELECT role FROM daybook.readers('rx', '1')")}
        return [
            f"{sql!r} showed record 1, and its role is not listed"
            for r, sql in shown.items()
            if r not in listed
        ]


run(check)
