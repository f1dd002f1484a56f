"""One libpq connection to one projection, which carries out operations and notes what it got."""

import select
import time
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta

import psycopg
from psycopg import pq
from psycopg.pq.abc import PGresult
from record import GAVE_UP, LOST, OK, ROLLED_BACK, Login, Operation, Value, summarize
from statements import CLERK, STATEMENTS

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
#: How long past its wait limit a client waits for an answer.
PATIENCE_SECONDS = 15
#: Keepalives free the clients of a machine that lost power, so that the load goes on.
_TIMEOUTS = "connect_timeout=2&keepalives_idle=1&keepalives_interval=1&keepalives_count=30"

Query = tuple[str, Sequence[Value]]


class Failure(Exception):
    def __init__(self, outcome: str, message: str) -> None:
        super().__init__(f"{outcome}: {message}")
        self.outcome, self.message = outcome, message


def cells(result: PGresult) -> list[list[str | None]]:
    """The rows as the server's text."""
    rows = (
        [result.get_value(row, column) for column in range(result.nfields)]
        for row in range(result.ntuples)
    )
    return [[None if cell is None else cell.decode() for cell in row] for row in rows]


def _queries(operation: Operation) -> list[Query]:
    queries: list[Query] = []
    for name, params in operation.steps:
        clause, at = "", f"${len(params) + 1}"
        if operation.mode == "time":
            clause = f"AS OF TIME {at}"
            params = [*params, (EPOCH + timedelta(microseconds=operation.at)).isoformat(" ")]
        elif operation.mode != "fresh":
            clause = f"{'AS OF' if operation.mode == 'position' else 'AT LEAST'} POSITION {at}"
            params = [*params, operation.at]
        sql = STATEMENTS[name].sql.replace("{at}", clause)
        if STATEMENTS[name].pasted:
            sql, params = sql.replace("$1", str(params[0])), []
        queries.append((sql, params))
    return queries


def log_in(url: str, address: str, password: str) -> Login:
    """Tries the clerk's login, and waits long enough for a projection that is cut off."""
    (host, port), began, outcome = address.rsplit(":", 1), time.monotonic(), OK
    try:
        psycopg.connect(
            url, host=host, port=port, user=CLERK, password=password, connect_timeout=12
        ).close()
    except psycopg.OperationalError as error:
        outcome = "28P01" if "password authentication failed" in str(error) else LOST
    return Login(address, password, began, time.monotonic(), outcome)


class Connection:
    """Raises `Failure` if it cannot connect."""

    def __init__(self, url: str, address: str, role: str, wait_limit: float) -> None:
        self.address, self.role, self.wait_limit = address, role, wait_limit
        self.broken = False
        self._prepared: dict[str, bytes] = {}
        self._waited, self._connected = 0.0, time.monotonic()
        host, port = address.rsplit(":", 1)
        try:
            self._owner = psycopg.connect(f"{url}&{_TIMEOUTS}", host=host, port=port, user=role)
        except psycopg.OperationalError as error:
            raise Failure(LOST, str(error)) from error
        self._libpq = self._owner.pgconn
        self._libpq.enter_pipeline_mode()
        self.ask(f"SET daybook.wait_limit = '{round(wait_limit * 1000)}ms'")

    def close(self) -> None:
        self.broken = True
        self._owner.close()

    def ask(self, sql: str, *params: Value) -> PGresult:
        """Runs a statement that is not part of the record."""
        results: list[PGresult] = []
        self._exchange([(sql, params)], results)
        return results[0]

    def perform(self, operation: Operation, commit: bool = True) -> None:
        """Fills in `operation`. Raises `Failure` only if none of it was sent."""
        if operation.tag:
            self.ask(
                "SELECT set_config('daybook.reason', $1, false),"
                " set_config('daybook.request_id', $2, false)",
                operation.tag,
                operation.tag if operation.named else "",
            )
        operation.address, operation.role = self.address, self.role
        operation.wait_limit, operation.connected = self.wait_limit, self._connected
        results: list[PGresult] = []
        self._waited = 0
        operation.began = time.monotonic()
        try:
            self._transact(operation, results, commit)
            operation.outcome = OK if commit else ROLLED_BACK
            operation.position = int(self._libpq.parameter_status(b"daybook.position") or 0)
        except Failure as failure:
            operation.outcome, operation.message = failure.outcome, failure.message[:200]
        operation.ended, operation.waited = time.monotonic(), self._waited
        if operation.outcome == OK or operation.style == "interactive":
            operation.results = [summarize(r.command_tuples or 0, cells(r)) for r in results]
        self._leave_transaction()

    def _transact(self, operation: Operation, results: list[PGresult], commit: bool) -> None:
        if operation.style == "batch":
            self._exchange(_queries(operation), results)
            return
        self.ask("BEGIN")
        for query in _queries(operation):
            results.append(self.ask(query[0], *query[1]))
        self.ask("COMMIT" if commit else "ROLLBACK")

    def _leave_transaction(self) -> None:
        if not self.broken and self._libpq.transaction_status != pq.TransactionStatus.IDLE:
            try:
                self.ask("ROLLBACK")
            except Failure:
                self.close()

    def _exchange(self, queries: list[Query], results: list[PGresult]) -> None:
        """One round trip, ended by a Sync."""
        began = time.monotonic()
        try:
            self._send(queries)
            self._receive(len(queries), results, began + self.wait_limit + PATIENCE_SECONDS)
        except psycopg.OperationalError as error:
            self.close()
            raise Failure(LOST, str(error)) from error
        finally:
            self._waited = max(self._waited, time.monotonic() - began)

    def _send(self, queries: list[Query]) -> None:
        self._preparing: list[str | None] = []
        for sql, params in queries:
            name = self._prepared.get(sql)
            if name is None:
                name = self._prepared[sql] = f"s{time.monotonic_ns()}".encode()
                self._libpq.send_prepare(name, sql.encode())
                self._preparing.append(sql)
            self._libpq.send_query_prepared(name, [str(value).encode() for value in params])
            self._preparing.append(None)
        self._libpq.pipeline_sync()

    def _receive(self, count: int, results: list[PGresult], deadline: float) -> None:
        failure = None
        while (result := self._next_result(deadline)).status != pq.ExecStatus.PIPELINE_SYNC:
            prepared = self._preparing.pop(0) if self._preparing else None
            if result.status in (pq.ExecStatus.COMMAND_OK, pq.ExecStatus.TUPLES_OK):
                results += [] if prepared else [result]
                continue
            self._prepared.pop(prepared or "", None)
            if result.status == pq.ExecStatus.FATAL_ERROR:
                code = result.error_field(pq.DiagnosticField.SQLSTATE) or LOST.encode()
                failure = failure or Failure(code.decode(), result.get_error_message())
                if result.error_field(pq.DiagnosticField.SEVERITY) != b"ERROR":
                    self.close()
                    break
        if failure:
            raise failure
        assert len(results) == count, f"{len(results)} results for {count} statements"

    def _next_result(self, deadline: float) -> PGresult:
        while True:
            while (unsent := self._libpq.flush()) or self._libpq.is_busy():
                poll = select.poll()
                poll.register(self._libpq.socket, select.POLLIN | (select.POLLOUT * unsent))
                if not poll.poll(max(0.0, deadline - time.monotonic()) * 1000):
                    self.close()
                    raise Failure(GAVE_UP, "no answer")
                self._libpq.consume_input()
            if (result := self._libpq.get_result()) is not None:
                return result
            if self._libpq.status != pq.ConnStatus.OK:
                raise psycopg.OperationalError("the connection broke")
