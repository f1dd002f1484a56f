"""Input past each stated limit gets 54000, from nodes that may not use more than 1.5 GiB."""

import re
from collections.abc import Callable, Iterator
from contextlib import ExitStack

import psycopg
import pytest
import servers
from psycopg.rows import TupleRow

Db = psycopg.Connection[TupleRow]
MIB = 1 << 20
LARGE = f"repeat('x', {60 * MIB})"
SETTINGS = {"max_connections": 20, "query_memory_mib": 256, "store_memory_mib": 128}


@pytest.fixture(scope="module")
def capped(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    folder = tmp_path_factory.mktemp("limits") / "db"
    with servers.daybook(folder) as url, psycopg.connect(url) as db:
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)")
        db.execute("CREATE TABLE k (id TEXT PRIMARY KEY)")
    config = folder / "cluster.toml"
    for name, value in SETTINGS.items():
        config.write_text(re.sub(rf"(?m)^{name} = \d+", f"{name} = {value}", config.read_text()))
    config.write_text(
        config.read_text().replace("\n[settings]", "\n[settings]\nquery_disk_mib = 256")
    )
    with servers.daybook(folder, memory_cap=1536 * MIB) as url:
        yield url


def nested(opening: str, middle: str, closing: str, depth: int = 20_000) -> str:
    return opening * depth + middle + closing * depth


def numbered(pattern: str, count: int, joiner: str = ", ") -> str:
    return joiner.join(pattern.format(n=n, next=n + 1) for n in range(count))


STATEMENTS: dict[str, Callable[[], str]] = {
    "statement bytes": lambda: f"SELECT '{'x' * 17 * MIB}'",
    "statement words": lambda: f"SELECT 1 IN ({'1,' * 4_000_000} 1)",
    "statements in a query": lambda: "SELECT 1;" * 100_001,
    "brackets": lambda: "SELECT " + nested("(", "1", ")"),
    "subqueries": lambda: nested("SELECT * FROM (", "SELECT 1", ") s"),
    "calls": lambda: "SELECT " + nested("abs(", "1", ")"),
    "arrays": lambda: "SELECT " + nested("ARRAY[", "1", "]"),
    "case": lambda: "SELECT " + nested("CASE WHEN true THEN ", "1", " END"),
    "sum": lambda: "SELECT " + nested("", "1", " + 1"),
    "not": lambda: "SELECT " + nested("NOT ", "true", ""),
    "signs": lambda: "SELECT " + nested("- ", "1", ""),
    "casts": lambda: "SELECT " + nested("", "1", "::int"),
    "null tests": lambda: "SELECT " + nested("", "1", " ISNULL"),
    "unions": lambda: nested("", "SELECT 1", " UNION SELECT 1"),
    "joins": lambda: "SELECT 1 FROM " + numbered("t t{n}", 5000),
    "doubling WITH": lambda: (
        "SELECT (WITH w0 AS (SELECT n a), "
        + numbered("w{next} AS (SELECT x.a FROM w{n} x, w{n} y)", 60)
        + " SELECT * FROM w60) FROM generate_series(1, 2) n"
    ),
    "result columns": lambda: "SELECT " + numbered("{n}", 1665),
    "table columns": lambda: f"CREATE TABLE wide ({numbered('c{n} INT', 1601)})",
    "name": lambda: f"CREATE TABLE {'n' * 64} (a INT)",
    "json depth": lambda: f"SELECT '{nested('[', '', ']')}'::jsonb",
    "value": lambda: "SELECT repeat('x', 2000000000)",
    "key": lambda: "INSERT INTO k VALUES (repeat('x', 9000))",
    "row": lambda: f"INSERT INTO t VALUES (1, repeat('x', {17 * MIB}))",
    "transaction of large rows": lambda: (
        f"INSERT INTO t SELECT n, repeat('x', {MIB}) FROM generate_series(1, 100000) n"
    ),
    "transaction of small rows": lambda: (
        "INSERT INTO t SELECT n, 'twenty bytes of text' FROM generate_series(1, 2000000000) n"
    ),
    "transaction of statements": lambda: numbered(
        f"INSERT INTO t VALUES ({{n}}, repeat('x', {MIB}))", 3000, ";"
    ),
    "sort disk": lambda: "SELECT n FROM generate_series(1, 2000000000) n ORDER BY -n",
    "group disk": lambda: "SELECT DISTINCT n FROM generate_series(1, 2000000000) n",
    "aggregate memory": lambda: "SELECT array_agg(n) FROM generate_series(1, 2000000000) n",
    "wide result row": lambda: "SELECT " + numbered(f"repeat('x', {60 * MIB} + {{n}})", 100),
    "one value many times": lambda: f"SELECT {numbered('s', 100)} FROM {LARGE} s",
    "arguments": lambda: f"SELECT concat({numbered(LARGE, 90)})",
    "array items": lambda: f"SELECT ARRAY[{numbered(LARGE, 100)}]",
    "list items": lambda: f"SELECT 'a' IN ({numbered(LARGE, 100)})",
    "sort keys": lambda: (
        f"SELECT 1 FROM generate_series(1, 2) n ORDER BY {numbered(LARGE + ' || n + {n}', 100)}"
    ),
    "nested operands": lambda: "SELECT " + nested(f"{LARGE} || (", "''", ")", 90),
    "nested arguments": lambda: "SELECT " + nested(f"concat({LARGE}, '', ", "''", ")", 90),
    "returned row": lambda: f"INSERT INTO t VALUES (1) RETURNING {numbered(LARGE, 100)}",
    "prepared statements": lambda: numbered("PREPARE p{n} AS SELECT 1", 10_001, ";"),
    "request id": lambda: f"SET daybook.request_id = '{'x' * 257}'",
}


def assert_unharmed(db: Db) -> None:
    db.execute("ROLLBACK")
    assert db.execute("SELECT count(*) FROM t").fetchall() == [(0,)]


@pytest.mark.parametrize("limit", STATEMENTS)
def test_a_statement_past_a_limit_is_refused(capped: str, limit: str) -> None:
    with psycopg.connect(capped, autocommit=True) as db:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            db.execute(STATEMENTS[limit]().encode())
        assert_unharmed(db)


def test_too_much_copy_data_is_refused(capped: str) -> None:
    with psycopg.connect(capped, autocommit=True) as db:
        refusal = pytest.raises(psycopg.errors.ProgramLimitExceeded)
        with refusal, db.cursor().copy("COPY t FROM STDIN") as copy:
            for n in range(200):
                copy.write_row((n, "x" * MIB))
        assert_unharmed(db)


def test_too_large_a_message_ends_only_its_connection(capped: str) -> None:
    with psycopg.connect(capped) as db, pytest.raises(psycopg.errors.ProgramLimitExceeded):
        db.execute("SELECT %s", ["x" * 65 * MIB])
    with psycopg.connect(capped, autocommit=True) as db:
        assert_unharmed(db)


def test_too_many_connections_are_refused(capped: str) -> None:
    with ExitStack() as stack:
        first = stack.enter_context(psycopg.connect(capped, autocommit=True))
        with pytest.raises(psycopg.OperationalError, match="at most 20 connections"):
            for _ in range(20):
                stack.enter_context(psycopg.connect(capped))
        assert_unharmed(first)


def test_a_savepoint_past_the_limit_is_refused(capped: str) -> None:
    with psycopg.connect(capped, autocommit=True) as db:
        db.execute("BEGIN")
        db.execute(b"SAVEPOINT s;" * 100_000)
        with pytest.raises(psycopg.errors.TransactionRollback, match="at most 100000 savepoints"):
            db.execute("SAVEPOINT s")
        assert_unharmed(db)
