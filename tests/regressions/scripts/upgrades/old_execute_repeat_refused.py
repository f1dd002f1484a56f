"""A true repeat of a request that 0.5.0 stored gets 22023, if it has an EXECUTE (P14, P16).

0.5.0 commits `EXECUTE ins(current_schema)` under a request id, and the same with `daybook.table_id('t')` and
`pg_typeof(1)`. Upgrade, and send the same text again.
Expected: the first results. Got: 22023, "used for different statements".
CONTROL=1 makes the first tries on the new release.
"""

import os

import psycopg
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"
PREPARE = "PREPARE ins(text) AS INSERT INTO t VALUES ($1) RETURNING v"
REQUESTS = [
    f"SET daybook.request_id = 'r{n}'; EXECUTE ins({it})"
    for n, it in enumerate(["current_schema", "daybook.table_id('t')", "pg_typeof(1)"])
]


def ask(db: psycopg.Connection, sql: str) -> object:
    """The last rows that `sql` gives, or its error."""
    try:
        cursor, rows = db.execute(sql, prepare=False), None
        while True:
            rows = cursor.fetchall() if cursor.description else rows
            if not cursor.nextset():
                return rows
    except psycopg.DatabaseError as error:
        return f"{error.sqlstate}: {error.diag.message_primary}"


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute("CREATE TABLE t (v text)")
        db.execute(PREPARE)
        first = {sql: ask(db, sql) for sql in REQUESTS}
        assert all(isinstance(it, list) for it in first.values()), first
    return first


def check() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.5.0", make) as c:
        first = c.made
        db = c.connect()
        db.execute(PREPARE)
        return [
            f"{sql}: first {rows}, then {got}"
            for sql, rows in first.items()
            if (got := ask(db, sql)) != rows
        ]


run(check)
