"""Two more identical repeats that do not get the first results: a `regclass` column, and the argument 'now'.

Steps: run a transaction under a request id. As after a lost reply, send the same statements and values again on
another projection.

Expected (P14): the first results and position.
Got: `'rx'::regclass` was `rx`, and is a number in the repeat. An INSERT whose timestamp argument is 'now' gets 22023,
"different statements", though the literal 'now' is accepted.

CONTROL=1 casts the name to text, and sends a fixed time.
"""

import os
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def send(db: psycopg.Connection[Any], request: str, sql: str, values: list[str]) -> object:
    try:
        with db.transaction():
            db.execute("SELECT set_config('daybook.request_id', %s, true)", [request])
            rows = db.execute(sql.encode(), values or None).fetchall()
            db.execute("INSERT INTO fills VALUES (NULL)")
    except psycopg.Error as error:
        return error.sqlstate
    return rows, db.info.parameter_status("daybook.position")


def check() -> list[str]:
    wrong = []
    with Cluster(projections=2) as c:
        c.connect().execute("CREATE TABLE rx (id INT); CREATE TABLE fills (at TIMESTAMPTZ)")
        cases = {
            "regclass": ("SELECT 'rx'::regclass" + "::text" * CONTROL, []),
            "now": (
                "INSERT INTO fills VALUES (%s) RETURNING 1",
                ["2026-03-03 14:05" if CONTROL else "now"],
            ),
        }
        for case, (sql, values) in cases.items():
            first, again = (send(c.connect(node), case, sql, values) for node in c.projections)
            assert not isinstance(first, str), first
            if again != first:
                wrong.append(f"{sql} {values}: the first try got {first}, and its repeat {again}")
    return wrong


run(check)
