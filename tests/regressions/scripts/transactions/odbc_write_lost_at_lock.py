"""With psqlODBC's UseDeclareFetch=1, a write in autocommit still succeeds and is never saved, if its row is locked.

Steps: another session holds a row FOR UPDATE; in autocommit, start to read another table, and update that row. No race and no fault.
Expected: the UPDATE is saved, or fails with YD003. Got: a count of 1, and nothing saved. The driver ignores its own COMMIT's error.
CONTROL=1 closes the result first.
"""

import os
from contextlib import closing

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
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=db;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;UseDeclareFetch=1"
        )
        with closing(pyodbc.connect(login, autocommit=True)) as db:
            db.execute("SET daybook.wait_limit = '500ms'")
            rows = db.execute("SELECT id FROM rx")
            rows.fetchone()
            if os.environ.get("CONTROL") == "1":
                rows.close()
            other.execute("BEGIN; SELECT n FROM stock WHERE id = 1 FOR UPDATE")
            try:
                count = db.execute("UPDATE stock SET n = 4 WHERE id = 1").rowcount
            except pyodbc.Error:
                count = 0
            other.execute("ROLLBACK")
        [(n,)] = other.execute("SELECT n FROM stock")
        return ["an UPDATE in autocommit succeeded, and was not saved"] * (count == 1 and n == 5)


run(check)
