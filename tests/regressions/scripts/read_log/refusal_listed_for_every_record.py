"""An ordinary error on one table makes its role a `possible` reader of every record of every table (read-log.md).

Steps: a cashier with no privilege on rx gets 23505 from `INSERT INTO receipt (id) ...`, a table of that name. A nurse gets it
from an insert of a note that has "; blood group O" in dollar quotes, or a line that starts "Create user account".
Expected: `readers()` of a record of rx lists none, and `daybook.reads` has the statements, as before.
Got: all are listed, and the notes' statements are cut. CONTROL=1 uses other words.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
TABLE, GROUP, USER = ("sale", "type", "an") if CONTROL else ("receipt", "group", "user")
CASES = [
    f"INSERT INTO {TABLE} (id) VALUES (1)",
    f"INSERT INTO note VALUES (1, $$seen today; blood {GROUP} O negative$$)",
    f"INSERT INTO note SELECT 1, 'To do:\nCreate {USER} account for Ann'",
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (7);
            CREATE TABLE {TABLE} (id int PRIMARY KEY); INSERT INTO {TABLE} VALUES (1);
            CREATE TABLE note (id int PRIMARY KEY, body text); INSERT INTO note VALUES (1, '');
            CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT INSERT ON {TABLE}, note TO clerk""")
        clerk = c.connect(user="clerk", password="pw")
        for sql in CASES:
            with contextlib.suppress(psycopg.errors.UniqueViolation):
                clerk.execute(sql)
        got = db.execute("SELECT role, certainty, statement FROM daybook.readers('rx', '7')")
        return [f"expected no reader of rx, got {row}" for row in got]


run(check)
