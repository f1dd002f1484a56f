"""A failing constant in a CASE arm that is never taken turns a key lookup into a full scan. CONTROL=1 gives it a number."""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        result = db.execute(sql)
        return result.fetchall() if result.description else []
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20000)"
        )
        text = "'5'::text" if CONTROL else "''::text"
        plan = ask(
            db,
            f"EXPLAIN SELECT * FROM t WHERE id = CASE WHEN {text} = '' THEN 7 ELSE {text}::int END",
        )
        return [f"the plan is {plan}"] * ("Lookup" not in str(plan))


run(check)
