"""psqlODBC with UseServerSidePrepare=0 sends each row of an executemany with literals, alone or in scripts of BatchSize statements.
In autocommit, the repeat under their request id succeeds, and saves all but the first part again.

Expected: each row once; the rest gets 55000, and a write to another table passes. CONTROL=1 leaves UseServerSidePrepare on.
"""

import os
from contextlib import closing, suppress

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

ROWS = [[k, [None, -1, 7][k % 3]] for k in range(1, 31)]


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE dispensings (k INT, n INT); CREATE TABLE notes (k INT)")
        given, wrong = conninfo_to_dict(c.conninfo()), []
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=db;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;"
            f"BatchSize=10;UseServerSidePrepare={os.environ.get('CONTROL', '0')}"
        )
        for is_array in False, True:
            for _ in range(2):
                with closing(pyodbc.connect(login, autocommit=True)) as db:
                    cursor = db.cursor()
                    cursor.fast_executemany = is_array
                    cursor.execute(f"SET daybook.request_id = 'delivery-{is_array}'")
                    with suppress(pyodbc.Error):
                        cursor.executemany("INSERT INTO dispensings VALUES (?, ?)", ROWS)
                    db.execute("INSERT INTO notes VALUES (1)")
            if (rows := admin.execute("DELETE FROM dispensings").rowcount) != len(ROWS):
                wrong.append(f"{len(ROWS)} rows and their repeat left {rows}")
        return wrong


run(check)
