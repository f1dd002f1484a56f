"""Puts a load on a new cluster and records it, until SIGTERM or SIGINT.

It causes no fault. Whoever does tells the record with mark.py, on this machine.
"""

import argparse
import http.client
import json
import multiprocessing
import os
import signal
import socket
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path
from typing import Any

import workload
from administration import administrators
from cashiers import cashiers
from client import Connection, Failure, cells
from metrics import metric
from ordering import orderers
from probes import probes
from psycopg.conninfo import conninfo_to_dict
from record import OK, LogRow, Operation, ReadRow, Sample, Step, Writer
from statements import (
    AUDITOR,
    CLERK,
    FIRST_PASSWORD,
    GAP,
    INSPECTOR,
    LOOKOUT,
    SCHEMA,
    SETUP,
    SYNCED_ROLES,
    TABLES,
    TRACE,
)
from stocktaking import stocktakers

SAMPLE_SECONDS = 0.05
REPAIRS_SECONDS = 0.25
#: TCP would send a lost SYN again only after a second, and nothing would be seen meanwhile.
CONNECT_SECONDS, CONNECT_TRIES = 0.2, 5
LOG_PAGE = 5_000
#: How long to wait for the read log's last batches.
READ_LOG_SECONDS = 30


def _connect(address: str) -> tuple[float, socket.socket]:
    """A connection, and when the try that made it began."""
    host, port = address.rsplit(":", 1)
    for _ in range(CONNECT_TRIES):
        with suppress(TimeoutError):
            return time.monotonic(), socket.create_connection((host, int(port)), CONNECT_SECONDS)
    raise TimeoutError


def _timed_health(address: str) -> tuple[float, dict[str, Any]]:
    began, connection = time.monotonic(), http.client.HTTPConnection(address)
    try:
        began, connection.sock = _connect(address)
        connection.sock.settimeout(1)
        connection.request("GET", "/health")
        return began, dict(json.loads(connection.getresponse().read()))
    except (OSError, http.client.HTTPException, ValueError):
        return began, {}
    finally:
        connection.close()


def health(address: str) -> dict[str, Any]:
    """A node's /health, or nothing if it gives no answer in a second."""
    return _timed_health(address)[1]


def _count_repairs(address: str, by_process: dict[int, int], stop: threading.Event) -> None:
    """Each process counts from 0, so a figure is kept only if it is known whose it is."""
    while not stop.wait(REPAIRS_SECONDS) and (page := health(address)).get("role") != "log":
        count = metric(address, "store_repaired_files_total") if page else 0
        if (
            count > by_process.get(page.get("pid", 0), 0)
            and health(address).get("pid") == page["pid"]
        ):
            by_process[page["pid"]] = count


def watch(address: str, out: Writer, stop: threading.Event) -> None:
    repairs: dict[int, int] = {}
    threading.Thread(target=_count_repairs, args=(address, repairs, stop), daemon=True).start()
    while not stop.wait(SAMPLE_SECONDS):
        began, page = _timed_health(address)
        # A projection that has lost the log still answers its sessions, so it earns no excuse.
        state = page.get("state", "down").replace("unavailable", "serving")
        out.write(
            Sample(
                address,
                began,
                ended=time.monotonic(),
                state=state,
                name=page.get("name", ""),
                position=page.get("applied_position", page.get("commit_position")),
                hash=page.get("applied_hash"),
                durable=page.get("durable_position"),
                durable_hash=page.get("durable_hash"),
                staleness_ms=page.get("staleness_ms"),
                apply_rate=page.get("apply_rate"),
                problem=page.get("problem"),
                copying=page.get("rebuild") is not None,
                replayed=page.get("replayed_position"),
                term=page.get("term"),
                pid=page.get("pid"),
                repaired=sum(repairs.copy().values()),
            )
        )


def set_up(connection: Connection, url: str, out: Writer) -> int:
    """Makes the tables and their first rows, and returns the position of those."""
    password = conninfo_to_dict(url)["password"]
    roles = {AUDITOR: password, INSPECTOR: password, LOOKOUT: password, CLERK: FIRST_PASSWORD}
    for sql in [
        *SCHEMA,
        *(f"CREATE ROLE {role} LOGIN PASSWORD '{secret}'" for role, secret in roles.items()),
        f"GRANT SELECT ON accounts TO {INSPECTOR}",
        f"ALTER ROLE {INSPECTOR} SET daybook.read_log = 'strict'",
        f"ALTER ROLE {LOOKOUT} SUPERUSER",
        *(f"ALTER ROLE {role} SET daybook.read_log = 'synced'" for role in SYNCED_ROLES),
    ]:
        connection.ask(f"SET daybook.reason = '{SETUP}'")
        connection.ask(sql)
    seeded = ("accounts", "counters", "staff", "stock", "tills", "wards", "doses")
    seed = Operation([Step(f"seed_{name}") for name in seeded], tag="0")
    connection.perform(seed)
    if seed.outcome != OK:
        raise Failure(seed.outcome, seed.message)
    out.write(seed)
    return seed.position


def read_every_table(connection: Connection, out: Writer) -> None:
    for table in TABLES:
        operation = Operation([Step(f"all_{table}")])
        connection.perform(operation)
        out.write(operation)


def trace_last_read(connection: Connection, out: Writer) -> str:
    trace = f"last.{connection.address}"
    operation = Operation([Step("traced", [0, trace])])
    connection.perform(operation)
    out.write(operation)
    return trace


def copy_read_log(connection: Connection, last: set[str], out: Writer) -> None:
    """Copies the records of traced reads, once each projection's last one has committed."""
    sql = (
        "SELECT parameters[2], role, projection, position, entry FROM daybook.reads"
        " WHERE kind = 'read' AND statement LIKE $1"
    )
    deadline = time.monotonic() + READ_LOG_SECONDS
    while True:
        time.sleep(0.5)
        rows = [[cell or "" for cell in row] for row in cells(connection.ask(sql, f"%{TRACE}%"))]
        if last <= {row[0] for row in rows} or time.monotonic() > deadline:
            break
    for trace, role, projection, position, entry in rows:
        out.write(ReadRow(trace, role, projection, int(position or 0), entry=int(entry)))
    ends = ", ".join(f"extract(epoch FROM parameters[{n}]::timestamptz)" for n in (1, 2))
    gaps = f"SELECT DISTINCT projection, statement, {ends} FROM daybook.readers('accounts', '0')"
    shift = time.monotonic() - time.time()
    for name, cause, began, ended in cells(connection.ask(f"{gaps} WHERE certainty = $1", GAP)):
        span = float(began or 0) + shift, float(ended or 0) + shift
        out.write(ReadRow(GAP, "", name or "", 0, *span, cause=cause or ""))


def copy_log(connections: list[Connection], out: Writer) -> None:
    """Copies daybook.log, taking pages from each projection in turn."""
    sql = (
        "SELECT position, (extract(epoch FROM time) * 1000000)::bigint, actor, request_id, bytes,"
        " hash FROM daybook.log WHERE position > $1 AND position <= $2"
    )
    page = 0
    while rows := cells(
        connections[page % len(connections)].ask(sql, page * LOG_PAGE, (page + 1) * LOG_PAGE)
    ):
        for row in rows:
            position, micros, actor, request, data, digest = (cell or "" for cell in row)
            out.write(LogRow(int(position), int(micros), actor, request, data[2:], digest[2:]))
        if len(rows) < LOG_PAGE:
            return
        page += 1


def stop_on_signal() -> threading.Event:
    stop = threading.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: stop.set())
    return stop


def die_with_thread(failure: threading.ExceptHookArgs) -> None:
    """A client that has crashed must fail the run, or the load would quietly shrink."""
    traceback.print_exception(failure.exc_value)
    os._exit(1)


def work(options: argparse.Namespace, url: str, number: int, origin: int) -> None:
    threading.excepthook = die_with_thread
    out = Writer(options.out, f"operations-{number}")
    shared = workload.Shared(url, options.projection, out, stop_on_signal(), origin, origin)
    pause = options.processes * options.clients / options.rate
    if number < options.processes:
        workload.clients(shared, f"w{number}", options.clients, pause, options.seed)
    elif number == options.processes:
        workload.crowd(shared, f"w{number}", options.rate / 3, options.seed)
    elif number == options.processes + 1:
        jobs = stocktakers(shared, f"w{number}", options.rate / 6, options.seed)
        jobs += cashiers(shared, f"w{number}.till", options.seed)
        workload.run_all(jobs + orderers(shared, f"w{number}.order", options.seed))
    elif number == options.processes + 3:
        probes(shared, f"w{number}", options.seed)
    else:
        logins = Writer(options.out, "clerk")
        administrators(shared, f"w{number}", logins, options.seed)
        logins.close()
    out.close()


def load_cluster(options: argparse.Namespace, url: str, origin: int) -> None:
    stop, out = stop_on_signal(), Writer(options.out, "samples")
    context = multiprocessing.get_context("spawn")
    workers = [
        context.Process(target=work, args=(options, url, number, origin), daemon=True)
        for number in range(options.processes + 3 + options.probes)
    ]
    watchers = [
        threading.Thread(target=watch, args=(address, out, stop))
        for address in options.log + options.projection
    ]
    for worker in workers:
        worker.start()
    for watcher in watchers:
        watcher.start()
    print("recording", flush=True)
    while not stop.wait(0.2) and all(worker.is_alive() for worker in workers):
        pass
    for worker in workers:
        worker.terminate()
    for worker in workers:
        worker.join()
    stop.set()
    for watcher in watchers:
        watcher.join()
    out.close()
    if any(worker.exitcode for worker in workers):
        raise SystemExit("a client process failed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url-file", type=Path, required=True, help="the cluster's admin.url")
    parser.add_argument("--log", nargs="+", required=True, metavar="HOST:PORT")
    parser.add_argument("--projection", nargs="+", required=True, metavar="HOST:PORT")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the record")
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--clients", type=int, default=16, help="in each process")
    parser.add_argument(
        "--rate", type=float, default=1500, help="a second; the others add over half"
    )
    parser.add_argument("--probes", action="store_true", help="add the readers of probes.py")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    url = options.url_file.read_text().strip()
    options.out.mkdir(parents=True, exist_ok=True)

    out = Writer(options.out, "operations-main")
    first = Connection(url, options.projection[0], "admin", 30)
    origin = set_up(first, url, out)
    first.close()
    load_cluster(options, url, origin)

    connections, last = [], set()
    for address in options.projection:
        try:
            connections.append(Connection(url, address, "admin", 30))
            read_every_table(connections[-1], out)
            last.add(trace_last_read(connections[-1], out))
        except Failure as failure:
            out.write(Operation([Step("all_accounts")], address=address, outcome=failure.outcome))
    out.close()
    connections = [connection for connection in connections if not connection.broken]
    reads = Writer(options.out, "reads")
    copy_read_log(connections[0], last, reads)
    reads.close()
    log = Writer(options.out, "log")
    copy_log(connections, log)
    log.close()


if __name__ == "__main__":
    main()
