"""An open transaction is shown results that belong to no one state.

Steps and what came, each in a transaction that waits for every result:
1. It opens a cursor. Another moves 10 from an account to a till. It locks the till and sees the 10 there, and the cursor then
   shows them still in the account. Expected: one state, or 40001 before the second is shown.
2. It reads a column, another renames that column, and it reads it again with a parameter: 42703, though the same query with
   a literal still works. Expected: the row, or 40001.
3. It drops a table and makes another of that name. daybook.table_id() gives the old table's number. Expected: the new one's.
4. Another deletes a row and advances the horizon past that. Its next query shows the row, at a position below the horizon.
   Expected: YD002 or 40001 ("Once advance_horizon returns, no projection answers below the new horizon").
5. It waits a second after BEGIN, and now() is the time of its first query. Expected: the time of BEGIN.
"""

import contextlib
import time

import psycopg
from rig import Cluster, run


def cursor(db: psycopg.Connection, other: psycopg.Connection) -> str | None:
    other.execute(
        "CREATE TABLE account (id int PRIMARY KEY, n int); CREATE TABLE till (id int PRIMARY KEY, n int)"
    )
    other.execute(
        "INSERT INTO account SELECT g, 100 FROM generate_series(1, 50000) g; INSERT INTO till VALUES (1, 0)"
    )
    db.execute("DECLARE accounts CURSOR FOR SELECT id, n FROM account ORDER BY id")
    db.execute("FETCH 1 FROM accounts")
    other.execute(
        "UPDATE account SET n = n - 10 WHERE id = 50000; UPDATE till SET n = n + 10 WHERE id = 1"
    )
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        till = db.execute("SELECT n FROM till WHERE id = 1 FOR UPDATE").fetchall()[0][0]
        account = db.execute("FETCH ALL FROM accounts").fetchall()[-1][1]
        if till + account != 100:
            return f"the till and the account always sum to 100, and were shown as {till} and {account}"
    return None


def renamed(db: psycopg.Connection, other: psycopg.Connection) -> str | None:
    other.execute("CREATE TABLE rx (id int PRIMARY KEY, dose int); INSERT INTO rx VALUES (1, 5)")
    db.execute("SELECT dose FROM rx WHERE id = %s", [1])
    other.execute("ALTER TABLE rx RENAME dose TO quantity")
    try:
        db.execute("SELECT dose FROM rx WHERE id = %s", [1])
    except psycopg.Error as error:
        if error.sqlstate != "40001":
            return (
                f"a query that had just worked in the same snapshot got {error.sqlstate}: {error}"
            )
    return None


def own_table(db: psycopg.Connection, other: psycopg.Connection) -> str | None:
    other.execute("CREATE TABLE batch (n int)")
    old = other.execute("SELECT daybook.table_id('batch')").fetchone()
    db.execute("DROP TABLE batch; CREATE TABLE batch (n int)")
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        if db.execute("SELECT daybook.table_id('batch')").fetchone() == old:
            return f"a new table was given the number of the one that it replaced, {old}"
    return None


def horizon(db: psycopg.Connection, other: psycopg.Connection) -> str | None:
    other.execute("CREATE TABLE note (id int PRIMARY KEY); INSERT INTO note VALUES (1)")
    db.execute("SELECT 1")
    other.execute("DELETE FROM note")
    limit = other.info.parameter_status("daybook.position")
    other.execute(f"CALL daybook.advance_horizon({limit})")
    with contextlib.suppress(psycopg.Error):
        if db.execute("SELECT id FROM note").fetchall():
            return f"the horizon is {limit}, and a new query was answered at {db.info.parameter_status('daybook.position')}"
    return None


def clock(db: psycopg.Connection, _: psycopg.Connection) -> str | None:
    began = time.time()
    time.sleep(1)
    late = db.execute("SELECT now()").fetchall()[0][0].timestamp() - began
    return f"now() is {late:.1f} s after BEGIN" if late > 0.5 else None


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, c.connect() as other:
        for case in cursor, renamed, own_table, horizon, clock:
            db.execute("BEGIN")
            wrong.append(case(db, other))
            db.execute("ROLLBACK")
    return [line for line in wrong if line]


run(check)
