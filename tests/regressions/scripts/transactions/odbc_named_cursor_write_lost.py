"""With psqlODBC's UseDeclareFetch=1, a write in autocommit is lost beside a cursor that SQLSetCursorName has named.

Steps: start to read a table through a named cursor, with or without an argument; lock a row; update a row that another session holds.
Expected: the UPDATE is saved, or fails. Got: success, and nothing saved. The driver ignores the error of its own COMMIT.
CONTROL=1 leaves the cursor's name to the driver.
"""

import os
from ctypes import CDLL, byref, c_int, c_long, c_short, c_void_p
from itertools import product

from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ENVIRONMENT, CONNECTION, STATEMENT, VERSION, TERMINATED, INPUT, INTEGER = 1, 2, 3, 200, -3, 1, 4
odbc = CDLL("libodbc.so.2")  # pyodbc cannot name a cursor.


def succeeds(function: str, *arguments: object) -> bool:
    return c_short(getattr(odbc, function)(*arguments)).value in (0, 1)


def allocate(kind: int, parent: c_void_p | None) -> c_void_p:
    handle = c_void_p()
    assert succeeds("SQLAllocHandle", kind, parent, byref(handle))
    return handle


def execute(statement: c_void_p, sql: str) -> bool:
    return succeeds("SQLExecDirect", statement, sql.encode(), TERMINATED)


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        given, wrong = conninfo_to_dict(c.conninfo()), []
        other.execute("CREATE TABLE rx (id INT PRIMARY KEY); CREATE TABLE stock (n INT)")
        other.execute("INSERT INTO rx SELECT generate_series(1, 250); INSERT INTO stock VALUES (5)")
        login = (
            f"Driver={{PostgreSQL ANSI}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;UseDeclareFetch=1"
        ).encode()
        environment, zero = allocate(ENVIRONMENT, None), c_int(0)
        assert succeeds("SQLSetEnvAttr", environment, VERSION, c_void_p(3), 0)
        for bound, locks in product("0?", (True, False)):
            db = allocate(CONNECTION, environment)
            assert succeeds("SQLDriverConnect", db, None, login, TERMINATED, None, 0, None, 0)
            rows, lock, write = (allocate(STATEMENT, db) for _ in range(3))
            assert execute(write, "SET daybook.wait_limit = '2s'")
            assert CONTROL or succeeds("SQLSetCursorName", rows, b"patients", TERMINATED)
            query = f"SELECT id FROM rx WHERE id > {bound}".encode()
            assert succeeds("SQLPrepare", rows, query, TERMINATED)
            argument = (INPUT, INTEGER, INTEGER, c_long(0), 0, byref(zero), c_long(0), None)
            assert bound == "0" or succeeds("SQLBindParameter", rows, 1, *argument)
            assert succeeds("SQLExecute", rows) and succeeds("SQLFetch", rows)
            # Its refusal ends the block, so the write is also tried without it.
            if locks and execute(lock, "SELECT id FROM rx WHERE id = 1 FOR UPDATE"):
                assert succeeds("SQLCloseCursor", lock)
            other.execute("BEGIN; SELECT n FROM stock FOR UPDATE")
            is_told_saved = execute(write, "UPDATE stock SET n = n - 1")
            other.execute("ROLLBACK")
            assert succeeds("SQLDisconnect", db)
            if is_told_saved and other.execute("SELECT n FROM stock").fetchall() == [(5,)]:
                wrong.append(f"an UPDATE beside {query} succeeded, and was not saved")
        return wrong


run(check)
