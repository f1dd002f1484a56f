"""With psqlODBC's UseDeclareFetch=1, a write in autocommit still succeeds and is never saved, if its row is locked.

Steps: another session holds a row FOR UPDATE; in autocommit, start to read another table, and update that row. No race and no fault.
Expected: the UPDATE is saved, or fails with YD003. Got: a count of 1, and nothing saved. The driver ignores its own COMMIT's error.
In autocommit the write now gets 0A000 first. So it is also made in a block that SET LOCAL begins, where it meets the trigger.
CONTROL=1 closes the result first, or in the block leaves out the lock.
"""

import os
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        given = conninfo_to_dict(c.conninfo())
        other.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx SELECT generate_series(1, 250)"
        )
        other.execute(
            "CREATE TABLE stock (id INT PRIMARY KEY, n INT); INSERT INTO stock VALUES (1, 5)"
        )
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;UseDeclareFetch=1"
        )
        wrong = []
        for in_block in False, True:
            other.execute("UPDATE stock SET n = 5")
            with closing(pyodbc.connect(login, autocommit=True)) as db:
                if in_block:
                    db.autocommit = False
                    db.execute("SET LOCAL daybook.reason = 'why'")
                rows = db.execute("SELECT id FROM rx")
                rows.fetchone()
                if CONTROL and not in_block:
                    rows.close()
                is_locked = not (CONTROL and in_block)
                other.execute("BEGIN; SELECT n FROM stock WHERE id = 1" + " FOR UPDATE" * is_locked)
                if is_locked:
                    db.execute("SET daybook.wait_limit = '500ms'")
                try:
                    count, state = db.execute("UPDATE stock SET n = 4 WHERE id = 1").rowcount, None
                except pyodbc.Error as error:
                    count, state = 0, error.args[0]
                other.execute("ROLLBACK")
                if not is_locked:
                    db.commit()
            [(n,)] = other.execute("SELECT n FROM stock")
            if count == 1 and n == 5:
                wrong.append("an UPDATE succeeded, and was not saved")
            if in_block and state != ("YD003" if is_locked else None):
                wrong.append(f"an UPDATE in a block got {state}")
        return wrong


run(check)
