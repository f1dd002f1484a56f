"""Sends a statement to both servers, and compares what comes back."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import psycopg
from psycopg import pq
from psycopg.rows import TupleRow

Db = psycopg.Connection[TupleRow]
UNSUPPORTED = "0A000"
RELATIONS = """SELECT table_name, table_type FROM information_schema.tables
               WHERE table_schema = 'public'"""


@dataclass(frozen=True)
class Refusal:
    state: str
    message: str


@dataclass(frozen=True)
class Result:
    tag: bytes | None
    columns: list[tuple[bytes | None, int]]
    """Each one's name and type."""
    rows: list[tuple[bytes | None, ...]]
    """As text. Sorted here, unless the statement ends with the comment `-- ordered`."""


def ask(db: Db, sql: str) -> Result | Refusal:
    result = db.pgconn.exec_(sql.encode())
    if result.status == pq.ExecStatus.FATAL_ERROR:
        state = result.error_field(pq.DiagnosticField.SQLSTATE)
        assert state, f"the connection was lost in: {sql}"
        return Refusal(state.decode(), result.get_error_message())
    places = range(result.nfields)
    rows = [tuple(result.get_value(row, at) for at in places) for row in range(result.ntuples)]
    if not sql.endswith("-- ordered"):
        rows.sort(key=repr)
    return Result(result.command_status, [(result.fname(n), result.ftype(n)) for n in places], rows)


@dataclass(frozen=True)
class Pair:
    daybook: Db
    postgres: Db

    @staticmethod
    @contextmanager
    def connect(daybook: str, postgres: str) -> Iterator["Pair"]:
        """Both start with no tables."""
        with (
            psycopg.connect(daybook, autocommit=True) as ours,
            psycopg.connect(postgres, autocommit=True) as theirs,
        ):
            for db in (ours, theirs):
                for name, kind in db.execute(RELATIONS).fetchall():
                    db.execute(f'DROP {kind.split()[-1]} IF EXISTS "{name}" CASCADE'.encode())
            yield Pair(ours, theirs)

    def compare(self, sql: str, may_refuse: bool = False) -> str:
        """Gives "answered", "failed" or "refused". PostgreSQL is spared what Daybook refuses."""
        ours = ask(self.daybook, sql)
        if may_refuse and isinstance(ours, Refusal) and ours.state == UNSUPPORTED:
            return "refused"
        theirs = ask(self.postgres, sql)
        report = f"{sql}\n  Daybook:    {ours}\n  PostgreSQL: {theirs}"
        if isinstance(ours, Refusal) and isinstance(theirs, Refusal):
            assert ours.state[:2] == theirs.state[:2], report
            return "failed"
        assert ours == theirs, report
        return "answered"
