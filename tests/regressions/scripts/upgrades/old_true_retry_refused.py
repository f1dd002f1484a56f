"""After the upgrade, the exact retry of a request that 0.3.0 committed gets 22023.

Steps, with SQLAlchemy: insert three keys, each in begin_nested(), skipping the two that exist. SQLAlchemy sends no RELEASE after
ROLLBACK TO. Upgrade, and send the same again under the same id.
Expected (P14): success at the first position, as 0.3.0 and 0.4.0 give. Got: 22023 at COMMIT.
CONTROL=1 has the new build store the id.
"""

import contextlib
import os

import psycopg
import sqlalchemy as sa
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(c: Cluster) -> str:
    engine = sa.create_engine(
        "postgresql+psycopg://",
        creator=lambda: psycopg.connect(c.conninfo()),
        poolclass=sa.NullPool,
    )
    try:
        with engine.begin() as db:
            db.exec_driver_sql("SET LOCAL daybook.request_id = 'r'")
            for key in 1, 2, 3:
                with contextlib.suppress(sa.exc.IntegrityError), db.begin_nested():
                    db.execute(sa.text("INSERT INTO t VALUES (:k)"), {"k": key})
    except sa.exc.DBAPIError as error:
        return f"{error.orig.sqlstate} {error.orig.diag.message_primary}"
    return "committed"


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1), (3)")
    assert attempt(c) == "committed"


def check() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.3.0", make) as c:
        answer = attempt(c)
        return [f"the exact retry of a committed request got {answer}"] * (answer != "committed")


run(check)
