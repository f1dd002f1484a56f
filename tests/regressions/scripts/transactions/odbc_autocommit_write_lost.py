"""With psqlODBC's UseDeclareFetch=1, a write in autocommit succeeds and is never saved, if it follows a query that is still open.

Steps, in autocommit: start to read a table; another session updates one of its rows; insert a row into another table.
Expected: the row is saved, as on PostgreSQL, or the INSERT fails.
Got: the INSERT succeeds with a count of 1, and the row does not exist. The driver had sent BEGIN for its cursor, and after the
INSERT it sends COMMIT unasked and ignores the answer, which is 40001. The same happens with no other session if the log is away.
In autocommit the write now gets 0A000 first. So it is also made in a block that SET LOCAL begins, where it meets the trigger.
CONTROL=1 leaves out the update and the pause.
"""

import os
from contextlib import closing
from itertools import product

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        other, given, wrong = c.connect(), conninfo_to_dict(c.conninfo()), []
        other.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, fills INT); CREATE TABLE reminders (id INT PRIMARY KEY)"
        )
        other.execute("INSERT INTO rx SELECT n, 0 FROM generate_series(1, 250) n")
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;UseDeclareFetch=1"
        )
        for trigger, in_block in product(
            ("another session's update", "the loss of the log"), (False, True)
        ):
            is_away, state = "log" in trigger and not CONTROL, None
            with closing(pyodbc.connect(login, autocommit=True)) as db:
                db.execute(f"SET daybook.wait_limit = '{1 if is_away else 60}s'")
                if in_block:
                    db.autocommit = False
                    db.execute("SET LOCAL daybook.reason = 'why'")
                rows = db.execute("SELECT id, fills FROM rx")
                first = rows.fetchone()[0]
                if is_away:
                    c.kill("log1")
                elif not CONTROL:
                    other.execute("UPDATE rx SET fills = fills + 1 WHERE id = 200")
                try:
                    count = db.execute(f"INSERT INTO reminders VALUES ({first})").rowcount
                except pyodbc.Error as error:
                    count, state = 0, error.args[0]
                if in_block and CONTROL:
                    db.commit()
            if is_away:
                c.kill("proj1")
                c.start("log1", "proj1")
                c.settle()
                other = c.connect()
            if not other.execute("DELETE FROM reminders").rowcount and count:
                wrong.append(f"after {trigger}, an INSERT succeeded, and its row does not exist")
            if in_block and state != (None if CONTROL else "YD003" if is_away else "40001"):
                wrong.append(f"after {trigger}, an INSERT in a block got {state}")
        return wrong


run(check)
