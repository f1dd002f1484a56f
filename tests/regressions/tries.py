"""Senders of requests, and the checks that the scripts about request ids share."""

import os
import re
import subprocess
from collections.abc import Callable
from contextlib import closing
from typing import Any, Protocol

import psycopg
import pyodbc  # type: ignore[import-not-found]
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster

CONTROL = os.environ.get("CONTROL") == "1"
#: In place of COMMIT or ROLLBACK, the connection ends.
LOST = "lost"
Db = psycopg.Connection[Any]


class Sender(Protocol):
    def __call__(self, request_id: str, ending: str = "COMMIT") -> str:
        """One try, on a new connection. Gives its ending, or its error as `said` does."""


def said(error: psycopg.Error) -> str:
    """The SQLSTATE, and after YD004 the next id."""
    is_closed = error.sqlstate == "YD004"
    return f"YD004 {error.diag.message_detail}" if is_closed else str(error.sqlstate)


def answer(db: Db, sql: str, *arguments: object) -> str:
    """The statement's error as `said` gives it, or "ok"."""
    try:
        db.execute(sql.encode(), arguments or None)
    except psycopg.Error as error:
        return said(error)
    return "ok"


def differs(what: str, got: object, expected: object) -> list[str]:
    return [f"{what}: expected {expected}, got {got}"] * (got != expected)


def by_psycopg(c: Cluster, work: Callable[[Db], object], **login: str) -> Sender:
    def send(request_id: str, ending: str = "COMMIT") -> str:
        with closing(c.connect(**login)) as db:
            try:
                db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request_id}'".encode())
                work(db)
                return LOST if ending == LOST else str(db.execute(ending.encode()).statusmessage)
            except psycopg.Error as error:
                db.execute("ROLLBACK")
                return said(error)

    return send


def odbc(c: Cluster, options: str = "", autocommit: bool = False) -> closing[Any]:
    given = conninfo_to_dict(c.conninfo())
    login = (
        f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
        f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;{options}"
    )
    return closing(pyodbc.connect(login, autocommit=autocommit))


def odbc_said(error: Exception) -> str:
    code, message = error.args
    following = code == "YD004" and re.search(r"^DETAIL: (.*);$", message, re.MULTILINE)
    return f"YD004 {following[1]}" if following else str(code)


def by_odbc(c: Cluster, work: Callable[[Any], object], options: str = "") -> Sender:
    def send(request_id: str, ending: str = "COMMIT") -> str:
        with odbc(c, options) as db:
            try:
                db.execute(f"SET LOCAL daybook.request_id = '{request_id}'")
                work(db)
                if ending != LOST:
                    db.commit() if ending == "COMMIT" else db.rollback()
                return ending
            except pyodbc.Error as error:
                db.rollback()
                return odbc_said(error)

    return send


def java(c: Cluster, body: str) -> str:
    """Runs statements of Java with `db`, a new JDBC connection. Gives "ok" or the SQLSTATE."""
    (source := c.scratch / "Batch.java").write_text(f"""
        import java.sql.*;
        public class Batch {{
          public static void main(String[] args) throws Exception {{
            try (Connection db = DriverManager.getConnection(args[0], "admin", System.getenv("PASSWORD"))) {{
              {body}
              System.out.print("ok");
            }} catch (SQLException refused) {{
              System.out.print(refused.getSQLState());
            }}
          }}
        }}""")
    jar = os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar")
    url = f"jdbc:postgresql://127.0.0.1:{c.ports['proj1']}/daybook?sslmode=require"
    env = os.environ | {"PASSWORD": str(conninfo_to_dict(c.url)["password"])}
    command = ["java", "-cp", jar, str(source), url]
    return subprocess.check_output(command, env=env, text=True, timeout=120)


def rows_of(c: Cluster, query: str) -> list[Any]:
    with c.connect() as db:
        return db.execute(query.encode()).fetchall()


class Request:
    """A request whose first id is `r`. `saved` is a query of all that it writes."""

    def __init__(self, c: Cluster, send: Sender, saved: str) -> None:
        self.c, self.send, self.saved = c, send, saved
        self.ids = ["r"]
        self.wrong: list[str] = []

    def leave_unfinished(self, ending: str = LOST, gets: str = "") -> None:
        """Sends a try that meets an error in a savepoint, and never commits. CONTROL=1 does not."""
        if not CONTROL:
            got = self.send(self.ids[-1], ending)
            self.wrong += differs(f"the unfinished try of {self.ids[-1]}", got, gets or ending)
            self.ids.append(f"r#try-{len(self.ids) + 1}")

    def expect_closed(self) -> None:
        """Two tries under each id that was left unfinished get the next one, and save nothing."""
        before = rows_of(self.c, self.saved)
        for closed, following in zip(self.ids, self.ids[1:], strict=False):
            got = [self.send(closed), self.send(closed)]
            self.wrong += differs(f"tries of {closed}", got, [f"YD004 {following}"] * 2)
        self.wrong += differs("after tries of closed ids", rows_of(self.c, self.saved), before)

    def finish(self, rows: list[Any], repeat: str = "COMMIT") -> list[str]:
        """The last id commits, and any further try of any id leaves just `rows`."""
        self.expect_closed()
        got = [self.send(self.ids[-1]), self.send(self.ids[-1])]
        self.wrong += differs(f"{self.ids[-1]} and its repeat", got, ["COMMIT", repeat])
        self.expect_closed()
        return self.wrong + differs("saved over all ids", rows_of(self.c, self.saved), rows)


def batch_is_refused_or_whole(
    c: Cluster, send: Callable[[str, bool], str], table: str, rows: int
) -> list[str]:
    """`send(id, autocommit)` writes a batch of distinct values of `k`, and gives "ok" or a SQLSTATE.

    In autocommit it is several transactions, so its first run is refused after the first of them,
    and its repeat adds nothing. CONTROL=1 leaves that out. As one transaction, it is saved once.
    """
    wrong, counts = [], f"SELECT count(*), count(DISTINCT k) FROM {table}"
    if not CONTROL:
        wrong += differs("the first run in autocommit", send(f"{table}-cut", True), "55000")
        [(part, _)] = rows_of(c, counts)
        wrong += [f"its first transaction saved {part} of {rows} rows"] * (not 0 < part < rows)
        wrong += differs("its repeat", send(f"{table}-cut", True), "55000")
        wrong += differs("rows and distinct rows after it", rows_of(c, counts), [(part, part)])
        with c.connect() as db:
            db.execute(f"DELETE FROM {table}".encode())
    got = [send(f"{table}-whole", False) for _ in range(2)]
    wrong += differs("two runs without autocommit", got, ["ok", "ok"])
    return wrong + differs("rows and distinct rows after them", rows_of(c, counts), [(rows, rows)])
