"""An operator sees sessions, and stops them."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.errors import AdminShutdown, InsufficientPrivilege, QueryCanceled
from psycopg.rows import TupleRow

Db = psycopg.Connection[TupleRow]


def wait_for(admin: Db, pid: int, state: str) -> str:
    """The session's query, once it is in this state."""
    ask = "SELECT query FROM pg_stat_activity WHERE pid = %s AND state = %s"
    deadline = time.monotonic() + 30
    while not (found := admin.execute(ask, [pid, state]).fetchone()):
        assert time.monotonic() < deadline, f"never {state}"
        time.sleep(0.01)
    return str(found[0])


def wait_until_gone(admin: Db, pid: int) -> None:
    deadline = time.monotonic() + 30
    while admin.execute("SELECT pg_terminate_backend(%s)", [pid]).fetchone() == (True,):
        assert time.monotonic() < deadline, "the session stays"
        time.sleep(0.01)


def test_see_cancel_and_terminate(url: str) -> None:
    def clerk() -> Db:
        return psycopg.connect(url, user="clerk", password="pw", application_name="till")

    with psycopg.connect(url, autocommit=True) as admin, ThreadPoolExecutor() as threads:
        admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'")
        assert "'pw'" not in wait_for(admin, admin.info.backend_pid, "active")
        admin.execute("CREATE TABLE t (n int); GRANT ALL ON t TO clerk")
        db = clerk()
        pid = db.info.backend_pid
        who = "SELECT usename, application_name, client_addr FROM pg_stat_activity"
        assert db.execute(who).fetchall() == [("clerk", "till", "127.0.0.1")]
        with pytest.raises(InsufficientPrivilege):
            db.execute("SELECT pg_cancel_backend(%s)", [admin.info.backend_pid])
        wait_for(admin, pid, "idle in transaction (aborted)")

        for function, error in [("cancel", QueryCanceled), ("terminate", AdminShutdown)]:
            db.rollback()
            wait_for(admin, pid, "idle")
            sleeping = threads.submit(db.execute, "SELECT pg_sleep(60)")
            while "pg_sleep" not in wait_for(admin, pid, "active"):
                pass
            stop = f"SELECT pg_{function}_backend({pid})".encode()
            assert admin.execute(stop).fetchone() == (True,)
            assert isinstance(sleeping.exception(30), error)

        db = clerk()
        db.execute("INSERT INTO t VALUES (1)")
        wait_for(admin, db.info.backend_pid, "idle in transaction")
        wait_until_gone(admin, db.info.backend_pid)
        with pytest.raises(psycopg.OperationalError):
            db.commit()
        assert admin.execute("SELECT count(*) FROM t").fetchone() == (0,)

        deaf = clerk()
        deaf.pgconn.send_query(b"SELECT repeat('x', 10000) FROM generate_series(1, 100000)")
        deaf.pgconn.flush()
        wait_for(admin, deaf.info.backend_pid, "active")
        wait_until_gone(admin, deaf.info.backend_pid)
        deaf.close()
