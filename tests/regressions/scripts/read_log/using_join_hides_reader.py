"""A query is shown a record, and `readers()` lists nobody, if a USING join compares its key as a float (P88).

Steps: a BIGINT key above 2^53 is joined by USING to a DOUBLE PRECISION column, as of a spreadsheet's rounded ids.
The query asks for the rounded id, and gets the record, as in PostgreSQL.
Expected: `readers()` lists it. CONTROL=1 joins by ON.
"""

import os

from rig import Cluster, run

JOIN = (
    "ON sheet.id = rx.id WHERE sheet.id"
    if os.environ.get("CONTROL") == "1"
    else "USING (id) WHERE id"
)
KEY = 2**53 + 1


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE TABLE rx (id bigint PRIMARY KEY, drug text); INSERT INTO rx VALUES ({KEY}, 'secret');
            CREATE TABLE sheet (id float8); INSERT INTO sheet VALUES ({KEY - 1});
            CREATE ROLE ana LOGIN PASSWORD 'pw'; GRANT SELECT ON rx, sheet TO ana""")
        ana = c.connect(user="ana", password="pw")
        assert ana.execute(f"SELECT drug FROM sheet JOIN rx {JOIN} = {KEY - 1}").fetchall() == [
            ("secret",)
        ]
        got = db.execute(f"SELECT role FROM daybook.readers('rx', '{KEY}')").fetchall()
        return [] if ("ana",) in got else [f"ana was shown the record, and readers() gave {got}"]


run(check)
