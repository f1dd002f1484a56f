"""After the upgrade, the exact retry of a request that 0.3.0 committed cannot be told from another, if its table has a serial.

Steps, with SQLAlchemy: insert three keys, each in begin_nested(), skipping the two that exist. SQLAlchemy sends no RELEASE after
ROLLBACK TO. Upgrade, and send the same again under the same id.
Expected: success, or 22023 at COMMIT, which says that the work is saved, and where. It offers no next id, and nothing is written again.
CONTROL=1 has the new build store the id.
"""

import contextlib

import psycopg
import sqlalchemy as sa
from rig import Cluster, run
from stored import THIS_BUILD, Stored
from tries import CONTROL, differs, rows_of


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
        return f"{error.orig.sqlstate} {error.orig}"
    return "committed"


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute(
            "CREATE TABLE t (k INT UNIQUE, id SERIAL PRIMARY KEY); INSERT INTO t VALUES (1), (3)"
        )
    assert attempt(c) == "committed"


def check() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.3.0", make) as c:
        saved = "SELECT k, id, _position FROM t ORDER BY k"
        before, answer = rows_of(c, saved), attempt(c)
        says = "22023", f"committed at position {before[1][2]},", "its work is saved"
        is_told = answer == "committed" or not CONTROL and all(part in answer for part in says)
        wrong = [f"the exact retry of a committed request got {answer}"] * (not is_told)
        return wrong + differs("after the retry", rows_of(c, saved), before)


run(check)
