"""With psqlODBC's UseDeclareFetch=1, an autocommit write to a locked row is still lost if a FOR UPDATE came before it.

Steps: in autocommit, start to read a table; read another row FOR UPDATE; update a row that another session holds.
Expected: the UPDATE is saved, or fails. Got: a count of 1, and nothing saved.
In autocommit the FOR UPDATE gets 0A000. So both are also made in a block that SET LOCAL begins, where they meet the trigger.
CONTROL=1 leaves out the FOR UPDATE.
"""

import os
from contextlib import closing, suppress

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run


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
            with closing(pyodbc.connect(login, autocommit=True)) as db:
                if in_block:
                    db.autocommit = False
                    db.execute("SET LOCAL daybook.reason = 'why'")
                rows = db.execute("SELECT id FROM rx")
                rows.fetchone()
                with suppress(() if in_block else pyodbc.NotSupportedError):
                    db.execute(
                        "SELECT id FROM rx WHERE id = 1"
                        + " FOR UPDATE" * (os.environ.get("CONTROL") != "1")
                    ).fetchall()
                other.execute("BEGIN; SELECT n FROM stock WHERE id = 1 FOR UPDATE")
                db.execute("SET daybook.wait_limit = '500ms'")
                try:
                    count, state = db.execute("UPDATE stock SET n = 4 WHERE id = 1").rowcount, None
                    if in_block:
                        db.commit()
                except pyodbc.Error as error:
                    count, state = 0, error.args[0]
                other.execute("ROLLBACK")
            [(n,)] = other.execute("SELECT n FROM stock")
            if count == 1 and n == 5:
                wrong.append("an UPDATE succeeded, and was not saved")
            if in_block and (state not in ("YD003", "40003") or n != 5):
                wrong.append(f"a block's UPDATE of a locked row got {state}, and left {n}")
        return wrong


run(check)
