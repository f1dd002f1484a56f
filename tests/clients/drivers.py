"""Real drivers behind one call: a statement with one `?`, and its argument as text."""

import asyncio
import subprocess
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, closing, contextmanager
from decimal import Decimal
from functools import partial
from pathlib import Path
from urllib.parse import urlencode

import asyncpg  # type: ignore[import-untyped]
import psycopg
import pyodbc  # type: ignore[import-not-found]
from psycopg.rows import dict_row

JAVA = ["java", "-cp", "/usr/share/java/postgresql.jar"]

# Gives "rows name=value ...", or "error SQLSTATE".
Run = Callable[[str, str], str]


def shown(rows: Iterable[Mapping[str, object]]) -> str:
    return "rows " + " ".join(f"{name}={value}" for row in rows for name, value in row.items())


def number(text: str) -> int | Decimal:
    return Decimal(text) if "." in text else int(text)


@contextmanager
def by_psycopg(port: int, user: str, password: str, is_binary: bool) -> Iterator[Run]:
    login = f"host=127.0.0.1 port={port} user={user} sslmode=disable gssencmode=disable"
    with psycopg.connect(login, password=password, autocommit=True, row_factory=dict_row) as db:

        def run(sql: str, argument: str) -> str:
            query = sql.replace("?", "%b" if is_binary else "%s").encode()
            try:
                value = number(argument) if is_binary else argument
                return shown(db.execute(query, [value], binary=is_binary))
            except psycopg.Error as error:
                return f"error {error.sqlstate}"

        yield run


@contextmanager
def by_asyncpg(port: int, user: str, password: str) -> Iterator[Run]:
    with asyncio.Runner() as runner:
        login = {"host": "127.0.0.1", "port": port, "user": user, "password": password}
        db = runner.run(asyncpg.connect(**login, ssl=False))

        async def fetch(sql: str, value: object) -> str:
            try:
                return shown(await db.fetch(sql, value))
            except asyncpg.DataError as error:
                # It has been told that the parameter is text, and has sent nothing.
                if "expected str" in str(error):
                    return shown(await db.fetch(sql, str(value)))
                raise

        def run(sql: str, argument: str) -> str:
            try:
                return runner.run(fetch(sql.replace("?", "$1"), number(argument)))
            except asyncpg.PostgresError as error:
                return f"error {error.sqlstate}"

        yield run
        runner.run(db.close())


@contextmanager
def by_jdbc(port: int, user: str, password: str, is_binary: bool) -> Iterator[Run]:
    options = urlencode({"user": user, "password": password, "sslmode": "disable"})
    url = f"jdbc:postgresql://127.0.0.1:{port}/daybook?{options}&gssEncMode=disable"
    command = [*JAVA, str(Path(__file__).with_name("Statements.java")), url, str(is_binary)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as java:

        def run(sql: str, argument: str) -> str:
            assert java.stdin is not None and java.stdout is not None
            print(sql, argument, sep="\t", file=java.stdin, flush=True)
            return java.stdout.readline().rstrip("\n")

        yield run


@contextmanager
def by_odbc(port: int, user: str, password: str) -> Iterator[Run]:
    place = f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={port};Database=daybook"
    login = f"{place};Uid={user};Pwd={{{password}}};SSLmode=disable;CommLog=0"
    with closing(pyodbc.connect(login, autocommit=True)) as db:
        # It keeps a statement prepared for as long as one cursor is given the same text.
        cursor = db.cursor()

        def run(sql: str, argument: str) -> str:
            try:
                cursor.execute(sql, argument)
            except pyodbc.Error as error:
                return f"error {error.args[0]}"
            # A write that returns no rows has no description.
            names = [column[0] for column in cursor.description or []]
            rows = cursor.fetchall() if names else []
            return shown(dict(zip(names, row, strict=True)) for row in rows)

        yield run


Driver = Callable[[int, str, str], AbstractContextManager[Run]]

# Each with whether it sends its argument as untyped text.
DRIVERS: dict[str, tuple[Driver, bool]] = {
    "psycopg": (partial(by_psycopg, is_binary=False), True),
    "psycopg-binary": (partial(by_psycopg, is_binary=True), False),
    "asyncpg": (by_asyncpg, False),
    "jdbc": (partial(by_jdbc, is_binary=False), True),
    "jdbc-binary": (partial(by_jdbc, is_binary=True), False),
    "psqlodbc": (by_odbc, True),
}
