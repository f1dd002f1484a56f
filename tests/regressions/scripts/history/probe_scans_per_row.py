"""With a horizon, a correlated join of history() scans the other table for each outer row. CONTROL=1 sets no horizon."""

import os
from time import monotonic

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        result = db.execute(sql)
        return result.fetchall() if result.description else []
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, fill int); INSERT INTO rx SELECT g, g FROM generate_series(1, 300) g"
        )
        horizon = position(db)
        db.execute("CREATE TABLE fill (id int PRIMARY KEY, at bigint)")
        db.execute(f"INSERT INTO fill SELECT g, {position(db)} FROM generate_series(1, 200000) g")
        sql = """SELECT (SELECT count(*) FROM history('rx', daybook.horizon()) h JOIN fill f ON f.id = h.fill AND h._position <= f.at
            WHERE h.id = rx.id) FROM rx"""

        def timed() -> float:
            start = monotonic()
            assert ask(db, sql) == [(1,)] * 300
            return monotonic() - start

        before = max(timed(), timed())
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
        after = min(timed(), timed())
        return [f"{before:.3f} s became {after:.3f} s"] * (after > 30 * before + 0.5)


run(check)
