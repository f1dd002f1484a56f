"""Keeps a role's long reports waiting, on a projection with the default memory."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import psycopg
from rig import Cluster, wait_for

SEATS_OF_ONE_ROLE = 8
LONG_REPORT = (
    "(SELECT cardinality(array_agg(repeat('x', 700) || n)) FROM generate_series(1, 70000) n)"
)


def is_waiting(admin: psycopg.Connection[Any], pid: int) -> bool:
    event = admin.execute("SELECT wait_event FROM pg_stat_activity WHERE pid = %s", [pid])
    return event.fetchone() == ("Seat",)


@contextmanager
def seats_taken(c: Cluster, user: str, password: str) -> Iterator[None]:
    """Long reports that then sleep, so that they keep their seats and use no core."""
    asleep = "SELECT count(*) FROM pg_stat_activity WHERE rows_processed > 140000 AND memory_bytes < 1000000"
    sessions = [c.connect(user=user, password=password) for _ in range(SEATS_OF_ONE_ROLE)]
    pids = [db.info.backend_pid for db in sessions]
    with c.connect() as admin, ThreadPoolExecutor(len(sessions)) as pool:
        for db in sessions:
            pool.submit(db.execute, f"SELECT pg_sleep({LONG_REPORT} / 100)".encode())
        try:
            wait_for("full seats", lambda: admin.execute(asleep).fetchone() == (len(pids),), 300)
            yield
        finally:
            for pid in pids:
                admin.execute("SELECT pg_terminate_backend(%s)", [pid])
