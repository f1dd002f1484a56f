"""What one copy of the database, running one transaction at a time, would answer. It is SQLite."""

import sqlite3
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache

from record import OK, Step, summarize
from statements import SCHEMA, STATEMENTS, TABLES

_CODES = {
    "SQLITE_CONSTRAINT_CHECK": "23514",
    "SQLITE_CONSTRAINT_FOREIGNKEY": "23503",
    "SQLITE_CONSTRAINT_PRIMARYKEY": "23505",
    "SQLITE_CONSTRAINT_UNIQUE": "23505",
}
_SCHEMA_ERRORS = {"duplicate column name": "42701", "no such column": "42703"}
_RETENTION_AND_ACCESS = """
CREATE TABLE access (granted, password); INSERT INTO access VALUES (0, NULL);
CREATE TABLE retention (horizon, period); INSERT INTO retention VALUES (0, 0);
CREATE INDEX doses_by_code ON doses (code);
CREATE TABLE holds (name PRIMARY KEY, position);
CREATE VIEW releases AS SELECT name FROM holds;
CREATE TRIGGER advance BEFORE UPDATE OF horizon ON retention BEGIN
  SELECT RAISE(ABORT, '55000') FROM holds WHERE position < new.horizon; END;
CREATE TRIGGER place BEFORE INSERT ON holds BEGIN
  SELECT RAISE(ABORT, 'YD002') FROM retention WHERE horizon > new.position;
  SELECT RAISE(ABORT, '42710') FROM holds WHERE name = new.name; END;
CREATE TRIGGER unplace INSTEAD OF INSERT ON releases BEGIN
  SELECT RAISE(ABORT, '42704') WHERE new.name NOT IN (SELECT name FROM holds);
  DELETE FROM holds WHERE name = new.name; END;
"""


def _versioning(table: str, columns: str) -> str:
    """Gives a table `_position`. Those whose history is read get a table of versions too."""
    script = f"ALTER TABLE {table} ADD COLUMN _position;"
    keeps_history = table in ("accounts", "notes")
    if keeps_history:
        script += f"""CREATE TABLE {table}_history (id BIGINT, {columns.removeprefix("id, ")},
            _position, _until, _op, _reason, PRIMARY KEY (id, _position)) WITHOUT ROWID;
            CREATE INDEX {table}_changes ON {table}_history (_position);"""
    for op, event in (
        ("insert", "INSERT"),
        ("update", f"UPDATE OF {columns}"),
        ("delete", "DELETE"),
    ):
        row = "old" if op == "delete" else "new"
        body = f"UPDATE {table} SET _position = position() WHERE id = {row}.id;"
        if keeps_history:
            values = ", ".join(f"{row}.{column}" for column in columns.split(", "))
            body += f"""UPDATE {table}_history SET _until = position() WHERE id = {row}.id
                  AND _position = (SELECT max(_position) FROM {table}_history WHERE id = {row}.id);
                INSERT INTO {table}_history VALUES ({values}, position(), NULL, '{op}', reason());"""
        script += f"CREATE TRIGGER {table}_{op} AFTER {event} ON {table} BEGIN {body} END;"
    return script


@cache
def _text(name: str) -> str:
    statement = STATEMENTS[name]
    return (statement.model or statement.sql).replace("{at}", "").replace("$", "?")


@dataclass
class Answer:
    outcome: str
    #: Of the steps before any error.
    results: list[str]
    wrote: bool


class Model:
    def __init__(self) -> None:
        #: The position that the tables are at.
        self.position = 0
        self._horizon, self._reason = 0, ""
        self._db = sqlite3.connect(":memory:", isolation_level=None)
        self._db.create_function("position", 0, lambda: self.position + 1)
        self._db.create_function("horizon", 0, lambda: self._horizon)
        self._db.create_function("reason", 0, lambda: self._reason)
        self._db.executescript(
            ";".join(["PRAGMA foreign_keys = ON", *SCHEMA, _RETENTION_AND_ACCESS])
            + "".join(_versioning(table, columns) for table, columns in TABLES.items())
        )

    def apply(self, steps: Sequence[Step], reason: str) -> Answer:
        """Runs a transaction as the next entry."""
        self._reason = reason
        answer = self._run(steps)
        self._db.execute("COMMIT" if answer.outcome == OK else "ROLLBACK")
        return answer

    def imagine(self, steps: Sequence[Step], horizon: int = 0) -> Answer:
        """Runs a transaction and takes it back."""
        self._horizon = horizon
        answer = self._run(steps)
        self._db.execute("ROLLBACK")
        return answer

    def retention(self) -> tuple[int, int, int]:
        """The horizon, the period in seconds or 0, and the furthest that holds let it go."""
        held = "coalesce((SELECT min(position) FROM holds), position())"
        horizon, period, hold = self._db.execute(f"SELECT *, {held} FROM retention").fetchone()
        return horizon, period, hold

    def _changes(self) -> tuple[int, int]:
        return self._db.total_changes, self._db.execute("PRAGMA schema_version").fetchone()[0]

    def _run(self, steps: Sequence[Step]) -> Answer:
        results: list[str] = []
        changes = self._changes()
        self._db.execute("BEGIN")
        for name, params in steps:
            try:
                cursor = self._db.execute(_text(name), params)
                rows = [[None if c is None else str(c) for c in row] for row in cursor.fetchall()]
            except sqlite3.IntegrityError as error:
                return Answer(_CODES.get(error.sqlite_errorname, str(error)), results, False)
            except sqlite3.OperationalError as error:
                codes = (code for words, code in _SCHEMA_ERRORS.items() if words in str(error))
                return Answer(next(codes, str(error)), results, False)
            count = len(rows) if cursor.description else cursor.rowcount
            results.append(summarize(count if STATEMENTS[name].counts else 0, rows))
        wrote = self._changes() != changes
        if wrote and self._db.execute("PRAGMA foreign_key_check (lines)").fetchone():
            return Answer("23503", results, False)
        return Answer(OK, results, wrote)
