"""psqlODBC with UseServerSidePrepare=0 sends each row of an executemany with literals, alone or in scripts of BatchSize statements.
It is sent twice under one request id.
Expected: in autocommit the first run gets 55000, and its repeat adds nothing. As one transaction, two runs save it once.
CONTROL=1 leaves out the runs in autocommit.
"""

from functools import partial

import pyodbc
from rig import Cluster, run
from tries import batch_is_refused_or_whole, odbc, odbc_said

ROWS = [[k, [None, -1, 7][k % 3]] for k in range(1, 31)]


def send(c: Cluster, table: str, is_array: bool, request_id: str, autocommit: bool) -> str:
    with odbc(c, "BatchSize=10;UseServerSidePrepare=0", autocommit) as db:
        cursor = db.cursor()
        cursor.fast_executemany = is_array
        cursor.execute(f"SET daybook.request_id = '{request_id}'")
        try:
            cursor.executemany(f"INSERT INTO {table} VALUES (?, ?)", ROWS)
        except pyodbc.Error as error:
            return odbc_said(error)
        db.commit()
        return "ok"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        wrong = []
        for table, is_array in ("alone", False), ("scripts", True):
            admin.execute(f"CREATE TABLE {table} (k INT, n INT)")
            sender = partial(send, c, table, is_array)
            wrong += batch_is_refused_or_whole(c, sender, table, len(ROWS))
        return wrong


run(check)
