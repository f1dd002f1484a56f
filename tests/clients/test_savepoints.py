"""psqlODBC puts a savepoint before each statement, and goes on from it after an error."""

from contextlib import closing

import psycopg
import pyodbc  # type: ignore[import-not-found]
import pytest
from psycopg.conninfo import conninfo_to_dict
from psycopg.rows import TupleRow


@pytest.mark.parametrize(
    "failing",
    [
        "INSERT INTO kept VALUES (1)",
        "SELECT * FROM kept AS OF POSITION 999999999",
        "SELECT repeat('x', 2000000000)",
        "SET LOCAL statement_timeout = 50; SELECT pg_sleep(600)",
        "LISTEN news",
    ],
)
def test_psqlodbc_keeps_the_writes_before_an_error(
    url: str, db: psycopg.Connection[TupleRow], failing: str
) -> None:
    db.execute("DROP TABLE IF EXISTS kept; CREATE TABLE kept (id INT PRIMARY KEY)")
    given = {name: str(value) for name, value in conninfo_to_dict(url).items()}
    host, port = (given[name].split(",")[0] for name in ("host", "port"))
    place = f"Driver={{PostgreSQL Unicode}};Server={host};Port={port};Database=daybook"
    login = f"{place};Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0"
    with closing(pyodbc.connect(login)) as odbc:
        odbc.execute("INSERT INTO kept VALUES (1)")
        with pytest.raises(pyodbc.Error):
            odbc.execute(failing)
        odbc.execute("INSERT INTO kept VALUES (2)")
        odbc.commit()
    rows = db.execute("SELECT id FROM kept ORDER BY id").fetchall()
    db.execute("DROP TABLE kept")
    assert rows == [(1,), (2,)]
