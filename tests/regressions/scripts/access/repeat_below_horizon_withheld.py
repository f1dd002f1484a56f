"""Once the horizon has passed a request and the schema has changed at all, its true repeat gets 40003 for ever.

Steps: a role updates a row with RETURNING under a request id. Another table is created, and the horizon moves past that.
The role, whose grants never changed, sends the request again.
Expected (P14, P16, P8): the first position and the first rows. With CONTROL=1 the horizon stays.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, fills int); INSERT INTO rx VALUES (1, 0)"
        )
        admin.execute(
            "CREATE ROLE pharmacy LOGIN PASSWORD 'pw'; GRANT SELECT, UPDATE ON rx TO pharmacy"
        )

        def send() -> object:
            db = c.connect(user="pharmacy", password="pw")
            db.execute("SET daybook.request_id = 'r1'")
            try:
                rows = db.execute(
                    "UPDATE rx SET fills = fills + 1 WHERE id = 1 RETURNING fills"
                ).fetchall()
                return rows, db.info.parameter_status("daybook.position")
            except psycopg.Error as error:
                return error.sqlstate, " ".join(str(error).split())

        first = send()
        admin.execute("CREATE TABLE unrelated (id int PRIMARY KEY)")
        admin.execute("INSERT INTO unrelated VALUES (1)")
        if not CONTROL:
            admin.execute(
                f"CALL daybook.advance_horizon({admin.info.parameter_status('daybook.position')})"
            )
        again = send()
        return [] if again == first else [f"the first try got {first}, and its repeat {again}"]


run(check)
