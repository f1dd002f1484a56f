"""A role sees a deleted record in `history()`. The horizon then passes the deletion, but not the read's position.
Expected (P88): the read settles with the record, is refused, or has no position. CONTROL=1 leaves the horizon alone.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id text PRIMARY KEY)")
        db.execute("CREATE ROLE ana LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO ana")
        db.execute("INSERT INTO rx VALUES ('88-4410')")
        db.execute("DELETE FROM rx")
        db.execute("INSERT INTO rx VALUES ('other')")
        horizon = int(db.info.parameter_status("daybook.position"))
        with c.connect(user="ana", password="pw") as ana:
            shown = ana.execute("SELECT id FROM history('rx')").fetchall()
        assert ("88-4410",) in shown
        if os.environ.get("CONTROL") != "1":
            db.execute(f"CALL daybook.advance_horizon({horizon})")
        [(certainty, statement, position)] = db.execute(
            "SELECT certainty, statement, position FROM daybook.readers('rx', '88-4410') WHERE role = 'ana'"
        ).fetchall()
        if position is None:
            return []
        db.execute(f"SET daybook.as_of_position = {position}")
        try:
            settled = db.execute(statement).fetchall()
        except psycopg.Error as error:
            print(error)
            return []
        wrong = f"a {certainty} read showed {shown}, and settles as {settled}"
        return [wrong] * (settled != shown)


run(check)
