"""After a SELECT has met a slow log, ROLLBACK TO ends the connection, and psqlODBC's commit then succeeds with nothing saved.

Steps, with psqlODBC as installed, autocommit off and the default wait limit: read a row; insert; while the log is away, a SELECT gets
YD003; the log is back; commit.
Expected: the row is saved, or some call fails with class 40 or 08.
Got: the only error is the SELECT's YD003, the commit succeeds, and the row does not exist. The driver's own ROLLBACK TO got FATAL YD003.
CONTROL=1 leaves out the first read.
"""

import os
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

LOOKUP = "SELECT n FROM stock WHERE id = 1"


def check() -> list[str]:
    with Cluster(logs=3) as c, c.connect() as admin:
        given, codes = conninfo_to_dict(c.conninfo()), []
        admin.execute(
            "CREATE TABLE stock (id INT PRIMARY KEY, n INT); INSERT INTO stock VALUES (1, 5)"
        )
        admin.execute("CREATE TABLE dispensings (id INT PRIMARY KEY)")
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0"
        )
        with closing(pyodbc.connect(login)) as db:
            if os.environ.get("CONTROL") != "1":
                db.execute(LOOKUP).fetchall()
            db.execute("INSERT INTO dispensings VALUES (1)")
            c.pause(*c.logs[:2])
            try:
                db.execute(LOOKUP).fetchall()
            except pyodbc.Error as error:
                codes.append(error.args[0])
            c.resume(*c.logs[:2])
            c.settle()
            try:
                db.commit()
            except pyodbc.Error:
                return []
        is_saved = admin.execute("SELECT id FROM dispensings").rowcount
        is_told = any(code.startswith(("40", "08")) for code in codes)
        return [f"the SELECT got {codes}, the commit succeeded, and nothing was saved"] * (
            not is_saved and not is_told
        )


run(check)
