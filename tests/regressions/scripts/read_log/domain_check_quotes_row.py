"""`ALTER DOMAIN` quotes a row's value in its error, though `readers()` does not list it (P88).

Steps: add a check that takes each value for the name of a type.
Expected: an error without the value.

CONTROL=1 takes it for a number.
"""

import os

import psycopg
from rig import Cluster, run

TYPE = "int" if os.environ.get("CONTROL") == "1" else "regtype"


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("""CREATE DOMAIN drug text; CREATE TABLE rx (id int PRIMARY KEY, drug drug);
            INSERT INTO rx VALUES (1, 'warfarin')""")
        try:
            db.execute(f"ALTER DOMAIN drug ADD CHECK (VALUE::{TYPE} IS NOT NULL)")
        except psycopg.Error as error:
            return [f"the error is {error!r}"] if "warfarin" in str(error) else []
        return ["the check was added"]


run(check)
