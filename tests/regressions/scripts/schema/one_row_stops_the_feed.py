"""One valid row stops the change feed for every reader, for good.

Steps: insert a row that SELECT can read: a 9 MB JSONB document, an array of 2,100,000 items, or an array
that holds a document of 200 levels. Then write a row to another table, and read daybook.changes from before both.
Expected: the INSERT is refused, or the feed gives both changes.
Got: 54000 at that entry, each time, even if only the other table's rows are asked for. A reader can go on
only by skipping the entry, which loses every change in it.
"""

import json

import psycopg
from rig import Cluster, run

CASES = {
    "a JSONB document of 9 MB": ("jsonb", json.dumps([{"a": 1, "b": 2, "c": 3}] * 350_000)),
    "an array of 2,100,000 integers": ("smallint[]", "{" + ",".join(["1"] * 2_100_000) + "}"),
    "an array with a document of 200 levels": ("jsonb[]", '{"' + "[" * 200 + "]" * 200 + '"}'),
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE other (id int PRIMARY KEY)")
        for n, (name, (kind, value)) in enumerate(CASES.items()):
            db.execute(f"CREATE TABLE t{n} (id int PRIMARY KEY, v {kind})")
            start = db.info.parameter_status("daybook.position")
            try:
                db.execute(f"INSERT INTO t{n} VALUES (1, %s)", [value])
            except psycopg.errors.ProgramLimitExceeded:
                continue
            db.execute(f"SELECT v IS NULL FROM t{n}").fetchall()
            db.execute("INSERT INTO other VALUES (%s)", [n])
            try:
                names = db.execute(
                    f"SELECT table_name, new IS NULL FROM daybook.changes({start})"
                ).fetchall()
                if names != [(f"t{n}", False), ("other", False)]:
                    wrong.append(f"{name}: expected two changes, got {names}")
            except psycopg.Error as error:
                wrong.append(
                    f"{name}: expected two changes, got {error.sqlstate} {error.diag.message_primary}"
                )
    return wrong


run(check)
