"""With psqlODBC as installed, a transaction commits without its earlier writes, after one statement has met a slow log.

Steps, with autocommit off: insert row 1; a SELECT, while the log is away, gets YD003 ("Retry") or, by its timeout, 57014;
the log is back; the SELECT is sent again; insert row 2; commit.
Expected: rows 1 and 2, as after any other failed statement; or an error of class 40, which says that the transaction is gone.
Got: every call but the first SELECT succeeds, and the table has only row 2.
CONTROL=1 lets the SELECT fail by its timeout alone, with the log running.
"""

import os
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
LOOKUP = "SELECT n FROM stock WHERE id = 1"
SLOW = "SELECT count(*) FROM generate_series(1, 10000000000)"
CASES = [("SET daybook.wait_limit = '5s'", LOOKUP), ("SET statement_timeout = '300ms'", SLOW)]


def check() -> list[str]:
    with Cluster(logs=3) as c:
        admin, given, wrong = c.connect(), conninfo_to_dict(c.conninfo()), []
        admin.execute(
            "CREATE TABLE stock (id INT PRIMARY KEY, n INT); INSERT INTO stock VALUES (1, 5)"
        )
        admin.execute("CREATE TABLE dispensings (id INT PRIMARY KEY)")
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0"
        )
        for setting, failing in CASES[1:] if CONTROL else CASES:
            admin.execute("DELETE FROM dispensings")
            away = [] if CONTROL else c.logs[:2]
            with closing(pyodbc.connect(login)) as db:
                db.execute(setting)
                db.execute("INSERT INTO dispensings VALUES (?)", 1)
                c.pause(*away)
                try:
                    db.execute(failing)
                    code = "no error"
                except pyodbc.Error as error:
                    code = error.args[0]
                c.resume(*away)
                c.settle()
                if code.startswith("40"):
                    continue
                try:
                    db.execute(LOOKUP).fetchall()
                    db.execute("INSERT INTO dispensings VALUES (?)", 2)
                    db.commit()
                except pyodbc.Error:
                    continue
            rows = admin.execute("SELECT id FROM dispensings ORDER BY id").fetchall()
            if rows != [(1,), (2,)]:
                wrong.append(
                    f"after {code}, both inserts and the commit succeeded, and the table has {rows}"
                )
        return wrong


run(check)
