"""Some passwords are accepted, and then no libpq client can log in with them.

Steps: set each password with ALTER ROLE, and log in with it through libpq.
Expected: the login, as on PostgreSQL, or a refusal of the password.
Got: 28P01. The `stringprep` crate looks for unassigned, prohibited and right-to-left characters after it has normalised a
password, and PostgreSQL looks before. PostgreSQL also keeps a password that would become empty.
So they hash different bytes.
"""

import psycopg
from psycopg import sql
from rig import Cluster, run

PASSWORDS = [
    # These work, and must go on working.
    "p\u00e4ssw\u00f6rt",
    "\ufb01n\u00b2",
    "a\u00a0b",
    # Characters that are newer than Unicode 3.2, and have a compatibility form.
    "1\u1d49\u02b3 janvier",
    "\u32ff5-secret",
    "top\U0001f22fsecret",
    # Prohibited, or of the wrong direction, only before or only after normalising.
    "a\u0341bc",
    "\u05d0\u2122\u05d0",
    # Nothing is left of it. Daybook then hashes the empty password.
    "\u00ad",
]


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        for number, password in enumerate(PASSWORDS):
            db.execute(f"CREATE ROLE r{number} LOGIN")
            try:
                db.execute(
                    sql.SQL("ALTER ROLE {} PASSWORD {}").format(
                        sql.Identifier(f"r{number}"), password
                    )
                )
            except psycopg.Error:
                continue
            try:
                c.connect(user=f"r{number}", password=password).close()
            except psycopg.OperationalError:
                wrong.append(
                    f"{password!a}: expected a login, got a refusal of the password that was just set"
                )
        return wrong


run(check)
