"""psqlODBC with UseServerSidePrepare=0 sends an array of 250 parameters as scripts of 100 statements. It is sent twice under one request id.
Expected: in autocommit the first run gets 55000, and its repeat adds nothing. As one transaction, two runs save it once.
CONTROL=1 leaves out the runs in autocommit.
"""

from functools import partial

import pyodbc
from rig import Cluster, run
from tries import batch_is_refused_or_whole, odbc, odbc_said


def send(c: Cluster, request_id: str, autocommit: bool) -> str:
    with odbc(c, "UseServerSidePrepare=0", autocommit) as db:
        cursor = db.cursor()
        cursor.fast_executemany = True
        cursor.execute(f"SET daybook.request_id = '{request_id}'")
        try:
            cursor.executemany("INSERT INTO dispensings VALUES (?)", [[k] for k in range(250)])
        except pyodbc.Error as error:
            return odbc_said(error)
        db.commit()
        return "ok"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE dispensings (k INT)")
        return batch_is_refused_or_whole(c, partial(send, c), "dispensings", 250)


run(check)
