"""The ways to send a transaction, and what came of one."""

import contextlib
from dataclasses import dataclass, field
from typing import Any

import psycopg

Connection = psycopg.Connection[Any]
FORMS = ["simple", "simple", "pipeline", "begin", "savepoints"]


@dataclass
class Request:
    #: Its reason, by which its entry is found.
    tag: str
    is_shop: bool
    form: str
    statements: list[str]


@dataclass
class Outcome:
    request: Request
    #: Empty if it committed.
    code: str = ""
    position: int = 0
    results: list[str] = field(default_factory=list)


def attempt(db: Connection, request: Request) -> Outcome:
    try:
        db.execute(f"SET daybook.reason = '{request.tag}'")
        results = send(db, request)
    except psycopg.Error as error:
        with contextlib.suppress(psycopg.Error):
            db.execute("ROLLBACK")
        return Outcome(request, error.sqlstate or "lost")
    return Outcome(request, "", int(db.info.parameter_status("daybook.position") or 0), results)


def send(db: Connection, request: Request) -> list[str]:
    if request.form == "simple":
        cursor = db.execute("; ".join(request.statements), prepare=False)
        results = [result(cursor)]
        while cursor.nextset():
            results.append(result(cursor))
        return results
    if request.form == "pipeline":
        with db.pipeline():
            cursors = [db.execute(sql, prepare=False) for sql in request.statements]
        return [result(cursor) for cursor in cursors]
    db.execute("BEGIN")
    results = [
        under_savepoint(db, sql, is_undone=(len(sql) + place) % 5 == 0)
        if request.form == "savepoints"
        else result(db.execute(sql, prepare=False))
        for place, sql in enumerate(request.statements)
    ]
    db.execute("COMMIT")
    return results


def under_savepoint(db: Connection, sql: str, is_undone: bool) -> str:
    db.execute("SAVEPOINT a")
    try:
        got = result(db.execute(sql, prepare=False))
    except psycopg.Error as error:
        if (error.sqlstate or "")[:2] not in ("22", "23", "42"):
            raise
        got, is_undone = "error", True
    if is_undone:
        db.execute("ROLLBACK TO a")
    return got


def result(cursor: psycopg.Cursor[Any]) -> str:
    return repr(cursor.fetchall() if cursor.description else cursor.rowcount)
