"""After the upgrade from 0.2.0, a view over `daybook.reads` shows values under the wrong names, also about the past.

Steps: under 0.2.0, an auditors' view joins the read log to the staff list: `SELECT r.*, s.name, s.branch`. Upgrade as the
changelog says. Ask the view the same questions AS OF the same position.
Expected: the same answers (P24, P42).
Got: `name` is NULL, so a search for a reader finds nothing. The name stands under `branch`, and there is a second `branch`.
0.3.0 added `person` to `daybook.reads`, and the view's `*` is expanded anew and then given the old names in order.

"""

import time

import psycopg
from rig import Cluster, run
from stored import Stored


def answer(c: Cluster, query: str) -> object:
    with c.connect() as db:
        try:
            return db.execute(query.encode()).fetchall()
        except psycopg.Error as error:
            return f"{error.sqlstate}: {error}"


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute("CREATE TABLE staff (login TEXT PRIMARY KEY, name TEXT, branch TEXT)")
        db.execute("INSERT INTO staff VALUES ('admin', 'Ada Verrow', 'Leeds')")
        db.execute("SELECT * FROM staff")
        time.sleep(1)
        db.execute(
            "CREATE VIEW who_read AS SELECT r.*, s.name, s.branch FROM daybook.reads r JOIN staff s ON s.login = r.role"
        )
        position = db.info.parameter_status("daybook.position")
    queries = [
        f"SELECT DISTINCT name FROM who_read AS OF POSITION {position}",
        f"SELECT count(*) FROM who_read AS OF POSITION {position} WHERE name = 'Ada Verrow'",
        f"SELECT DISTINCT branch FROM who_read AS OF POSITION {position}",
    ]
    before = [answer(c, query) for query in queries]
    if before[0] != [("Ada Verrow",)]:
        raise RuntimeError(f"0.2.0 gave {before}")
    return queries, before


def check() -> list[str]:
    with Stored("0.2.0", make) as c:
        queries, before = c.made
        after = [answer(c, query) for query in queries]
    return [
        f"{query}: was {old}, is {new}"
        for query, old, new in zip(queries, before, after)
        if old != new
    ]


run(check)
