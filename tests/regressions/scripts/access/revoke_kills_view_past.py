"""A REVOKE from a dropped view's owner makes the view's past unreadable for good, to superusers too. 0.3.0 answered.

Steps: a role drops its view and makes it again, as a change of type now requires. The administrator takes it over, and runs
REVOKE ALL ON report FROM etl. The role keeps the table below. Then ask for the view AS OF its earlier position.
Expected: the same rows, at least for a superuser or after some GRANT (P24, P38). Got: 42501, whatever is granted.
CONTROL=1 leaves out the REVOKE.
"""

import os
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def answer(db: psycopg.Connection[Any], sql: str) -> object:
    """The rows, "ok", or the SQLSTATE."""
    try:
        cursor = db.execute(sql.encode(), prepare=False)
    except psycopg.DatabaseError as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else "ok"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE etl LOGIN PASSWORD 'pw'; GRANT CREATE ON SCHEMA public TO etl")
        with c.connect(user="etl", password="pw") as etl:
            etl.execute(
                "CREATE TABLE rx (mg INT); INSERT INTO rx VALUES (5); CREATE VIEW report AS SELECT mg FROM rx"
            )
            question = f"SELECT * FROM report AS OF POSITION {etl.info.parameter_status('daybook.position')}"
            etl.execute(
                "DROP VIEW report; ALTER TABLE rx ALTER mg TYPE BIGINT; CREATE VIEW report AS SELECT mg FROM rx"
            )
        db.execute("ALTER VIEW report OWNER TO admin")
        before = answer(db, question)
        if not CONTROL:
            db.execute("REVOKE ALL ON report FROM etl")
            db.execute("GRANT ALL ON ALL TABLES IN SCHEMA public TO etl, admin, PUBLIC")
        after = answer(db, question)
    return (
        []
        if after == before == [(5,)]
        else [f"the administrator's {question}: was {before}, is {after}"]
    )


run(check)
