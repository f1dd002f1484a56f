"""One accepted document stops the change feed for good.

Steps: a role that may only insert into one table stores a JSONB document of 10 MB, which the table reads back.
It is deleted again. Another table then gets a row. Follow daybook.changes() from before the document.

Expected: the INSERT is refused, or the feed gives all three changes.
Got: 54000 on every poll, even of only `position` and `op`. The follower cannot pass that entry without losing it.
"""

import json

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute(
            "CREATE TABLE note (id int PRIMARY KEY, body jsonb); CREATE TABLE rx (id int PRIMARY KEY)"
        )
        db.execute("CREATE ROLE clerk LOGIN PASSWORD 'secret'; GRANT INSERT ON note TO clerk")
        start = int(db.info.parameter_status("daybook.position") or "")
        document = json.dumps([{"rx": n, "q": 1, "d": 2} for n in range(330_000)])
        try:
            c.connect(user="clerk", password="secret").execute(
                "INSERT INTO note VALUES (1, %s)", [document]
            )
        except psycopg.errors.ProgramLimitExceeded:
            return []
        db.execute("SELECT jsonb_array_length(body) FROM note")
        db.execute("DELETE FROM note")
        db.execute("INSERT INTO rx VALUES (1)")
        try:
            rows = db.execute(
                "SELECT position, op, length(new::text) FROM daybook.changes(%s)", [start]
            ).fetchall()
        except psycopg.Error as error:
            return [f"expected three changes, got {error.sqlstate}: {error}"]
        return [] if len(rows) == 3 else [f"expected three changes, got {rows}"]


run(check)
