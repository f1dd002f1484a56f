"""Random uses of transactions, their modes, savepoints, cursors and portals."""

import os
from collections.abc import Iterator
from itertools import count
from random import Random

import pytest
import raw
from pair import Pair

FIRST, END = map(int, os.environ.get("DAYBOOK_SEEDS", "0:40").split(":"))
REQUESTS = 150
ROWS = "SELECT k FROM session_rows ORDER BY k"
# More than one batch, so that it is still running when its first rows leave.
MANY_ROWS = "SELECT k + n FROM session_rows, generate_series(1, 9000) n ORDER BY k, n"
BLOCKS = ["BEGIN", "BEGIN", "BEGIN", "BEGIN READ ONLY", "BEGIN READ WRITE", "COMMIT", "ROLLBACK"]
MODES = [
    "SET TRANSACTION READ ONLY",
    "SET TRANSACTION READ WRITE",
    "SET transaction_read_only = off",
    "SELECT set_config('transaction_read_only', 'off', true)",
    "SET default_transaction_read_only = on",
    "SET default_transaction_read_only = off",
    "SET LOCAL default_transaction_read_only = off",
    "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
    "RESET ALL",
    "COMMIT AND CHAIN",
    "ROLLBACK AND CHAIN",
]


class Requests:
    def __init__(self, seed: int) -> None:
        self.random, self.keys = Random(seed), count(100_000, 100_000)

    def insert(self) -> str:
        return f"INSERT INTO session_rows VALUES ({next(self.keys)})"

    def statement(self) -> str:
        pick = self.random.choice
        savepoint, cursor = pick("ab"), pick("cd")
        return pick(
            [
                pick(BLOCKS),
                pick(MODES),
                pick(["SHOW transaction_read_only", ROWS, ROWS, "SELECT k / 0 FROM session_rows"]),
                self.insert(),
                f"SAVEPOINT {savepoint}",
                f"{pick(['ROLLBACK TO', 'ROLLBACK TO', 'RELEASE'])} {savepoint}",
                f"DECLARE {cursor} NO SCROLL CURSOR FOR {pick([ROWS, ROWS, MANY_ROWS])}",
                f"{pick(['FETCH 2', 'FETCH 2', 'MOVE 8999', 'CLOSE'])} {cursor}",
            ]
        )

    def next(self, status: str) -> tuple[str, bytes]:
        """A request, and how to show it."""
        pick, portal = self.random.choice, self.random.choice(["", "p", "q"])
        if status == "Z E":
            sql = pick(["ROLLBACK TO a", "ROLLBACK TO b", "ROLLBACK; BEGIN; SAVEPOINT a", "COMMIT"])
            return sql, raw.query(sql)
        if self.random.random() < 0.65:
            sql = "; ".join(self.statement() for _ in range(pick([1, 1, 1, 2, 3])))
            return sql, raw.query(sql)
        sql, limit = pick([ROWS, MANY_ROWS, self.insert()]), pick([1, 2])
        shown, request = pick(
            [
                (f"bind {portal!r} {sql}", raw.bind(portal, sql)),
                (f"bind {portal!r} {sql}", raw.bind(portal, sql)),
                (f"execute {portal!r} {limit}", raw.execute(portal, limit)),
                (f"execute {portal!r} {limit}", raw.execute(portal, limit)),
                (f"close {portal!r}", raw.close(portal)),
                ("close cursor c", raw.close("c")),
            ]
        )
        return shown, request + raw.SYNC


Both = tuple[raw.Raw, raw.Raw]


@pytest.fixture
def both(urls: tuple[str, str], pair: Pair) -> Iterator[Both]:
    pair.compare("CREATE TABLE session_rows (k INT); INSERT INTO session_rows VALUES (0)")
    ours, theirs = map(raw.Raw, urls)
    yield ours, theirs
    ours.hang_up()
    theirs.hang_up()


@pytest.mark.parametrize("seed", range(FIRST, END))
def test_random_requests(both: Both, seed: int) -> None:
    requests, told, status = Requests(seed), [], "Z I"
    for _ in range(REQUESTS):
        shown, request = requests.next(status)
        ours, theirs = (server.ask(request) for server in both)
        told.append(f"{shown} -> {theirs[-3:]}")
        assert ours == theirs, "\n".join([*told[-25:], f"but Daybook gave {ours}"])
        status = ours[-1]


INSERT = "INSERT INTO session_rows VALUES (1)"
RUN = raw.execute("p", 0) + raw.SYNC
CASES: list[list[str | bytes]] = [
    [f"BEGIN; SAVEPOINT s; {INSERT}; DECLARE c CURSOR FOR {ROWS}; ROLLBACK TO s", "FETCH ALL c"],
    ["BEGIN", raw.bind("p", INSERT) + raw.SYNC, "ROLLBACK; BEGIN", RUN],
    ["BEGIN; SAVEPOINT s", raw.bind("p", INSERT) + raw.SYNC, "ROLLBACK TO s", RUN],
    ["BEGIN", raw.bind("p", ROWS) + raw.SYNC, INSERT, RUN],
    ["BEGIN READ ONLY; SELECT 1", "SET TRANSACTION READ WRITE", INSERT],
    ["BEGIN READ ONLY; SELECT 1; RESET ALL", INSERT],
    ["SET default_transaction_read_only = on", "BEGIN; RESET ALL", INSERT],
    ["BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s", INSERT],
]


@pytest.mark.parametrize("case", CASES)
def test_what_once_differed(both: Both, case: list[str | bytes]) -> None:
    for each in [*case, "COMMIT", ROWS]:
        ours, theirs = (s.ask(raw.query(each) if isinstance(each, str) else each) for s in both)
        assert ours == theirs, each
