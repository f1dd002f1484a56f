"""A recorded read that is settled as the manual says gives no row, though its reader was shown one: the record keeps no types.

CONTROL=1 has the reader put the casts in its text.
"""

import os
from datetime import datetime
from decimal import Decimal

import psycopg
from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
READS = [
    ("SELECT id FROM rx WHERE filled < %s", datetime(2026, 3, 3, 12), "timestamp"),
    ("SELECT id FROM rx WHERE quantity / %s > 1", Decimal(30), "numeric"),
    ("SELECT id FROM rx WHERE quantity > %s", 2.5, "float8"),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id text PRIMARY KEY, filled date, quantity int); INSERT INTO rx VALUES ('88-4410', '2026-03-03', 45)"
        )
        db.execute("CREATE ROLE ana LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO ana")
        with c.connect(user="ana", password="pw") as ana:
            for text, value, cast in READS:
                shown = ana.execute(
                    text.replace("%s", f"%s::{cast}") if CONTROL else text, [value]
                ).fetchall()
                assert shown == [("88-4410",)]
        reads = "SELECT statement, parameters, _types, position FROM daybook.readers('rx', '88-4410') WHERE role = 'ana'"
        wait_for("the records", lambda: len(db.execute(reads).fetchall()) == len(READS))
        found = db.execute(reads).fetchall()
        for statement, parameters, types, position in found:
            with c.connect() as officer:
                officer.execute(f"SET daybook.as_of_position = {position}")
                try:
                    officer.execute(f"PREPARE settle ({', '.join(types)}) AS {statement}")
                    given = ", ".join(f"'{text}'" for text in parameters)
                    settled = officer.execute(f"EXECUTE settle ({given})").fetchall()
                except psycopg.Error as error:
                    settled = error.sqlstate
            if settled != shown:
                wrong.append(
                    f"{statement} with {parameters} showed {shown}, and settles as {settled}"
                )
    return wrong


run(check)
