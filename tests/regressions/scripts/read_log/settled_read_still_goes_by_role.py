"""Two reads that depend on their role still settle with no row and no error: the feed of all tables, and `request_succeeded`.

Expected: each settles with the rows shown, is refused, or has no position to settle it at.
CONTROL=1 settles them as the reader.
"""

import os

import psycopg
from rig import Cluster, run

READS = {
    "SELECT table_name FROM daybook.changes(0)": "officer",
    "SELECT id FROM rx WHERE daybook.request_succeeded(id)": "admin",
}


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id text PRIMARY KEY)")
        db.execute("CREATE ROLE ana LOGIN PASSWORD 'pw'; GRANT SELECT, INSERT ON rx TO ana")
        db.execute(
            "CREATE ROLE officer LOGIN PASSWORD 'pw'; GRANT SELECT ON daybook.reads TO officer"
        )
        ana, officer = (c.connect(user=name, password="pw") for name in ("ana", "officer"))
        ana.execute("SET daybook.request_id = '88-4410'")
        ana.execute("INSERT INTO rx VALUES ('88-4410')")
        ana.execute("RESET daybook.request_id")
        shown = {sql: ana.execute(sql).fetchall() for sql in READS}
        assert all(shown.values())
        listed = officer.execute(
            "SELECT statement, position FROM daybook.readers('rx', '88-4410') WHERE role = 'ana'"
        ).fetchall()
        assert len(listed) == len(READS), listed
        wrong = []
        for sql, position in listed:
            if position is None:
                continue
            settler = {"officer": officer, "admin": db}[READS[sql]]
            settler = ana if os.environ.get("CONTROL") == "1" else settler
            settler.execute(f"SET daybook.as_of_position = {position}")
            try:
                settled = settler.execute(sql).fetchall()
            except psycopg.errors.InsufficientPrivilege:
                continue
            if settled != shown[sql]:
                wrong.append(
                    f"{sql} showed {shown[sql]}, and settles for {READS[sql]} as {settled}"
                )
        return wrong


run(check)
