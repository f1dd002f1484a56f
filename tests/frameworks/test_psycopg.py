"""Cancelling over TLS, as libpq 17 and later do."""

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
