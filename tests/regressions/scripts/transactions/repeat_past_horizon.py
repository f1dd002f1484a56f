"""Once the horizon has passed a request's entry, its repeat gets another outcome than the first try did (P14, P16).

a. A CREATE INDEX that failed with 40003 is told that it succeeded, though there is no index. 0.3.0 does that too.
b. A REVOKE that succeeded takes up somebody else's unfinished index, drops it, and gets 40003. New since 0.3.0.
CONTROL=1 leaves the horizon where it is.
"""

import os
import threading
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def answer(db: psycopg.Connection[Any], sql: str) -> object:
    """The rows, "ok", or the SQLSTATE."""
    try:
        cursor = db.execute(sql.encode(), prepare=False)
    except psycopg.DatabaseError as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else "ok"


UNFINISHED = "SELECT count(*) FROM pg_index WHERE NOT indisvalid"


def request(db: psycopg.Connection[Any], name: str, sql: str) -> object:
    db.execute(f"SET daybook.request_id = '{name}'".encode())
    outcome = answer(db, sql)
    db.execute("RESET daybook.request_id")
    return outcome


def leave_unfinished(c: Cluster, db: psycopg.Connection[Any]) -> None:
    """Cancels a build before it reaches the duplicate in the last row."""
    db.execute("CREATE TABLE scans (id INT PRIMARY KEY, code INT)")
    db.execute("INSERT INTO scans SELECT g, least(g, 199999) FROM generate_series(1, 200000) g")
    for _ in range(20):
        with c.connect() as builder:
            build = threading.Thread(
                target=answer, args=(builder, "CREATE UNIQUE INDEX ON scans (code)")
            )
            build.start()
            while build.is_alive() and answer(db, UNFINISHED) == [(0,)]:
                pass
            builder.cancel()
            build.join()
        if answer(db, UNFINISHED) == [(1,)]:
            return
    raise RuntimeError("no cancel came during the build")


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, note TEXT); CREATE ROLE clerk; GRANT SELECT ON rx TO clerk"
        )
        db.execute(
            "INSERT INTO rx SELECT g, 'x' FROM generate_series(1, 3000) g UNION ALL SELECT 0, repeat('x', 9000)"
        )
        requests = {"b": "REVOKE SELECT ON rx FROM clerk", "a": "CREATE INDEX ON rx (note)"}
        first = {name: request(db, name, sql) for name, sql in requests.items()}
        leave_unfinished(c, db)
        if not CONTROL:
            db.execute(
                f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})".encode()
            )
        wrong = []
        for name, sql in requests.items():
            if (again := request(db, name, sql)) != first[name]:
                left = answer(db, UNFINISHED)
                wrong.append(
                    f"{sql}: first {first[name]}, repeated {again}; unfinished indexes left: {left}"
                )
            if name == "b":
                db.execute("DROP TABLE scans")
                if not CONTROL:
                    db.execute(
                        f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})".encode()
                    )
    return wrong


run(check)
