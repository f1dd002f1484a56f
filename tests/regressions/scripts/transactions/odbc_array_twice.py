"""psqlODBC with UseServerSidePrepare=0 sends an array of parameters as scripts of 100 statements. In autocommit,
the repeat of 250 rows under their request id succeeds, and saves the last 150 again.

Expected: 250 rows; the rest gets 55000, as after any 100 statements. CONTROL=1 leaves UseServerSidePrepare on.
"""

import os
from contextlib import closing, suppress

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE dispensings (k INT)")
        given = conninfo_to_dict(c.conninfo())
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=db;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;"
            f"UseServerSidePrepare={os.environ.get('CONTROL', '0')}"
        )
        for _ in range(2):
            with closing(pyodbc.connect(login, autocommit=True)) as db, suppress(pyodbc.Error):
                cursor = db.cursor()
                cursor.fast_executemany = True
                cursor.execute("SET daybook.request_id = 'delivery-17'")
                cursor.executemany("INSERT INTO dispensings VALUES (?)", [[k] for k in range(250)])
        [(rows,)] = admin.execute("SELECT count(*) FROM dispensings")
        return [f"250 rows and their repeat left {rows}"] * (rows != 250)


run(check)
