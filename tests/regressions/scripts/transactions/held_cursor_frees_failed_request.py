"""With psqlODBC's UseDeclareFetch=1 and autocommit off, a request that has failed is saved by a later try, though no try asked to commit.

Each try reads the stock, writes a note, and fails at an INSERT (23505). The stock then changes. The second try gets 40001
at its note, from the commit that is foreseen after a cursor WITH HOLD, and that frees the request.
CONTROL=1 leaves UseDeclareFetch off.
"""

import os
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CURSORS = 0 if os.environ.get("CONTROL") == "1" else 1


def attempt(login: str) -> str:
    with closing(pyodbc.connect(login, autocommit=True)) as db:
        db.execute("SET daybook.request_id = 'r'")
        db.autocommit = False
        try:
            db.execute("SELECT count(*) FROM rx").fetchall()
            db.execute("INSERT INTO notes VALUES (1)")
            db.execute("INSERT INTO rx VALUES (6)")
            db.commit()
        except pyodbc.Error as error:
            if error.args[0] == "23505":
                db.execute("SELECT count(*) FROM notes").fetchall()
            db.rollback()
            return str(error.args[0])
        return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (k INT PRIMARY KEY); INSERT INTO rx VALUES (6)")
        admin.execute("CREATE TABLE notes (k INT)")
        given = conninfo_to_dict(c.conninfo())
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;"
            f"UseDeclareFetch={CURSORS}"
        )
        outcomes = [attempt(login)]
        assert outcomes == ["23505"], outcomes
        admin.execute("DELETE FROM rx")
        outcomes += [attempt(login), attempt(login)]
        print(outcomes)
        return [f"one request id gave {outcomes}"] * ("committed" in outcomes)


run(check)
