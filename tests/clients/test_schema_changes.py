"""A schema change between any two of a driver's messages, also on a projection that lags.

The change is acknowledged before the Execute is passed on. So each statement must answer as under
the new schema, or be refused, write nothing, and answer so when it is next sent.
"""

import itertools
import os
import signal
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import psycopg
import pytest
import servers
from drivers import DRIVERS, Run
from psycopg.conninfo import conninfo_to_dict
from psycopg.rows import TupleRow
from relay import Relay

Db = psycopg.Connection[TupleRow]
TABLE = """CREATE TABLE {t} (id int, code int, dose numeric, prescribed int, dispensed int);
           INSERT INTO {t} VALUES (1, 1, 2, 30, 90)"""
# By then every driver has named its statement, and reads rows by a description that it keeps.
USES_UNTIL_PREPARED = 7
tables = (f"t{n}" for n in itertools.count())


@dataclass(frozen=True)
class Case:
    statement: str
    argument: str
    change: str
    # For an argument that is untyped text, and for one that is a number.
    answers: tuple[str, str]
    rows_left: int


CASES = {
    "widened argument": Case(
        "INSERT INTO {t} (id, code) VALUES (2, ?) RETURNING code",
        "007",
        "ALTER TABLE {t} ALTER code TYPE text",
        ("rows code=007", "rows code=7"),
        2,
    ),
    "narrowed argument": Case(
        "DELETE FROM {t} WHERE dose = ? RETURNING id",
        "1.5",
        """ALTER TABLE {t} ADD whole int; UPDATE {t} SET whole = dose;
           ALTER TABLE {t} DROP dose; ALTER TABLE {t} RENAME whole TO dose""",
        ("error 22P02", "rows "),
        1,
    ),
    "widened column": Case(
        "SELECT dispensed FROM {t} WHERE id = ?",
        "1",
        "ALTER TABLE {t} ALTER dispensed TYPE bigint",
        ("rows dispensed=90",) * 2,
        1,
    ),
    "moved columns": Case(
        "SELECT * FROM {t} WHERE id = ?",
        "1",
        "ALTER TABLE {t} DROP prescribed, ADD refills int DEFAULT 3",
        ("rows id=1 code=1 dose=2 dispensed=90 refills=3",) * 2,
        1,
    ),
}


@dataclass(frozen=True)
class Cluster:
    db: Db
    login: dict[str, str]
    second_pid: int

    def change(self, sql: str, lags: bool) -> None:
        """Through the first projection. If `lags`, the second has other work to do before it."""
        if lags:
            os.kill(self.second_pid, signal.SIGSTOP)
        try:
            if lags:
                self.db.execute("INSERT INTO filler SELECT generate_series(1, 5000)")
            self.db.execute(sql.encode())
        finally:
            threading.Timer(0.02, os.kill, [self.second_pid, signal.SIGCONT]).start()


def pid_of(node: str, folder: Path) -> int:
    """Of a node that this test has started."""
    for command in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            words = command.read_text(errors="replace").split("\0")
        except OSError:
            continue
        if node in words and any(word.startswith(f"{folder}/") for word in words):
            return int(command.parent.name)
    raise LookupError(node)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("changes") / "db"
    with servers.daybook(folder, projections=2) as url:
        login = {name: str(value) for name, value in conninfo_to_dict(url).items()}
        (host, _), (first, second) = login["host"].split(","), login["port"].split(",")
        with psycopg.connect(url, host=host, port=first, autocommit=True) as db:
            db.execute("ALTER ROLE admin SET daybook.wait_limit = '1min'")
            db.execute("SET daybook.wait_limit = '1min'; CREATE TABLE filler (n int)")
            yield Cluster(db, login | {"host": host, "port": second}, pid_of("proj2", folder))


def outcome(
    cluster: Cluster, relay: Relay, run: Run, case: Case, uses: int, lags: bool, after: int
) -> tuple[str, int]:
    table = next(tables)
    statement = case.statement.format(t=table)
    cluster.db.execute(TABLE.format(t=table).encode())
    for _ in range(uses):
        assert run(statement, case.argument).startswith("rows")
    cluster.db.execute(f"DELETE FROM {table} WHERE id = 2".encode())
    relay.interrupt(after, partial(cluster.change, case.change.format(t=table), lags))
    answer = run(statement, case.argument)
    assert relay.interrupted, "the statement came as a simple query"
    if answer == "error 0A000":
        answer = run(statement, case.argument)
    [(rows_left,)] = cluster.db.execute(f"SELECT count(*) FROM {table}".encode())
    return answer, rows_left


@pytest.mark.parametrize("driver", DRIVERS)
def test_a_statement_is_true_to_the_schema_that_it_runs_under(
    cluster: Cluster, driver: str
) -> None:
    (connect, is_text), login, wrong = DRIVERS[driver], cluster.login, []
    relay = Relay(login["host"], int(login["port"]), login["sslrootcert"])
    with connect(relay.port, login["user"], login["password"]) as run:
        assert run("SELECT 1 + ? AS n", "1") == "rows n=2"
        for name, uses, lags in itertools.product(CASES, [0, USES_UNTIL_PREPARED], [False, True]):
            case = CASES[name]
            for after in itertools.count():
                got = outcome(cluster, relay, run, case, uses, lags, after)
                if got != (case.answers[0 if is_text else 1], case.rows_left):
                    wrong.append(f"{name}, {uses=}, {lags=}, before {relay.interrupted!r}: {got}")
                if relay.interrupted == b"E":
                    break
    assert wrong == []
