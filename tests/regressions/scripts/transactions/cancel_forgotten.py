"""A cancel is forgotten while a script, a batch or a COPY runs, and all of it then commits.

Steps: start work that takes a second or more and is made of short steps: 2,000 INSERTs in one query message, the same as one
batch of the extended protocol, or a COPY FROM STDIN whose rows keep arriving. Early on, cancel it, by the protocol's cancel
request or by `pg_cancel_backend`, which answers true. One case lets a COPY take five times `statement_timeout`, and the last
ends the script's session with `pg_terminate_backend`, long before its commit.
Expected: an error and no rows, as in PostgreSQL.
"`statement_timeout` and a client's cancel request give `57014`" (docs/sql.md).
Got: no error, and every row is committed for good. A short statement never looks at the cancel, and the next one clears it.
"""

import contextlib
import threading
import time
from collections.abc import Callable
from typing import Any

import psycopg
from rig import Cluster, run

STATEMENTS = 2000
INSERT = "INSERT INTO t VALUES (md5(repeat('x', 300000)))"
CANCEL_AFTER = 0.2


def script(db: psycopg.Connection[Any]) -> None:
    db.execute(";".join([INSERT] * STATEMENTS))


def batch(db: psycopg.Connection[Any]) -> None:
    db.cursor().executemany(INSERT.replace("'x'", "%s"), [("x",)] * STATEMENTS)


def copy(db: psycopg.Connection[Any]) -> None:
    with db.cursor().copy("COPY t FROM STDIN") as rows:
        for row in range(10):
            rows.write(f"{row}\n")
            db.pgconn.flush()
            time.sleep(0.1)


def check() -> list[str]:
    with Cluster() as c:
        db, operator, wrong = c.connect(), c.connect(), []
        [(pid,)] = db.execute("SELECT pg_backend_pid()")
        operator.execute("CREATE TABLE t (a text)")

        def attempt(
            work: Callable[[psycopg.Connection[Any]], None], name: str, stop: Callable[[], object]
        ) -> None:
            operator.execute("DELETE FROM t")
            timer, began = threading.Timer(CANCEL_AFTER, stop), time.monotonic()
            timer.start()
            with contextlib.suppress(psycopg.OperationalError):
                work(db)
            took = time.monotonic() - began
            timer.join()
            [(rows,)] = operator.execute("SELECT count(*) FROM t")
            if rows and took > 3 * CANCEL_AFTER:
                wrong.append(
                    f"{work.__name__}, {name}: expected it to stop, got {rows} rows committed after {took:.1f} s"
                )

        for work in (script, batch, copy):
            attempt(work, "a cancel request", db.cancel)
            attempt(
                work,
                "pg_cancel_backend",
                lambda: operator.execute("SELECT pg_cancel_backend(%s)", [pid]),
            )
        db.execute("SET statement_timeout = 200")
        attempt(copy, "statement_timeout", lambda: None)
        db.execute("RESET statement_timeout")
        attempt(
            script,
            "pg_terminate_backend",
            lambda: operator.execute("SELECT pg_terminate_backend(%s)", [pid]),
        )
        return wrong


run(check)
