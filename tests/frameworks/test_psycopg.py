"""Cancelling over TLS, as libpq 17 and later do, and reading the past by a local time."""

import threading

import psycopg
import pytest


def test_cancel_safe(url: str) -> None:
    failures: list[psycopg.Error] = []
    with psycopg.connect(url, autocommit=True) as db:
        is_done = threading.Event()

        def cancel() -> None:
            while not is_done.wait(0.1):
                try:
                    db.cancel_safe()
                except psycopg.Error as error:
                    failures.append(error)

        canceller = threading.Thread(target=cancel)
        canceller.start()
        with pytest.raises(psycopg.errors.QueryCanceled):
            db.execute("SELECT pg_sleep(60)")
        is_done.set()
        canceller.join()
    assert failures == []


def test_a_time_without_a_zone_is_the_sessions(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("SET TimeZone = 'Asia/Tokyo'; CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
        [(local,)] = db.execute("SELECT _time::timestamp::text FROM t")
        db.execute("UPDATE t SET n = 2")
        ask = f"SELECT n FROM t AS OF TIME TIMESTAMP '{local}'"
        assert db.execute(ask.encode()).fetchall() == [(1,)]
