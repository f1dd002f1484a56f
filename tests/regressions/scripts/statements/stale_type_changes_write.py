"""A write on a projection that is a little behind saves other values than it was given.

Steps: widen two columns through one projection, int to text and date to timestamp. Once that is acknowledged, send
a new, unprepared INSERT with the parameters '007' and '2027-01-05 14:30' to another projection, which has not yet
applied the change because a bulk load is ahead of it. Do the same with a query for code = '007'.
Expected: the row holds '007' and 14:30, and the query finds nothing, as when the values are written in the text.
A true error would do too.
Got: the INSERT is acknowledged, and the row holds '7' and midnight. The query finds the row whose code is '7'.
The parameters are read in the types of the schema that the projection has so far, and cast afterwards.
"""

import threading
from collections.abc import Callable
from typing import Any

import psycopg
from rig import Cluster, run


def while_behind(cluster: Cluster, table: str, ask: Callable[[psycopg.Connection], Any]) -> Any:
    with cluster.connect() as first, cluster.connect("proj2") as second:
        first.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, code int, given date)")
        first.execute(f"INSERT INTO {table} VALUES (7, 7, '2027-01-01')")
        second.execute("SELECT 1")
        cluster.pause("proj2")
        first.execute("INSERT INTO bulk SELECT generate_series(1, 200000)")
        first.execute(f"ALTER TABLE {table} ALTER code TYPE text, ALTER given TYPE timestamp")
        threading.Timer(0.1, cluster.resume, ["proj2"]).start()
        try:
            return ask(second)
        except psycopg.DatabaseError:
            return None


def check() -> list[str]:
    wrong = []
    with Cluster(projections=2) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE bulk (id int)")
        values = ("007", "2027-01-05 14:30:00")
        if while_behind(
            cluster,
            "dose",
            lambda it: it.execute("INSERT INTO dose VALUES (1, %s, %s)", values).rowcount,
        ):
            saved = db.execute("SELECT code, given::text FROM dose WHERE id = 1").fetchall()
            if saved != [values]:
                wrong.append(f"the saved row: expected {[values]}, got {saved}")
        found = while_behind(
            cluster,
            "rx",
            lambda it: it.execute("SELECT code FROM rx WHERE code = %s", ["007"]).fetchall(),
        )
        if found:
            wrong.append(f"WHERE code = '007': expected no rows, got {found}")
    return wrong


run(check)
