"""readers() lists every read that may have shown the record (P88, P187).

Steps: a client works a dose out as a float, 0.1 * 3, and sends it as a parameter:
SELECT * FROM rx WHERE dose = $1::numeric. The cast rounds it to 0.3, and the client gets the row.
The same is done with a numeric key. The administrator asks daybook.readers() for each record.
Expected: the reader is listed, as certain or possible.
Got: nobody is listed.
CONTROL=1 sends the float 0.3.
"""

import os

from rig import Cluster, run

DOSE = 0.3 if os.environ.get("CONTROL") == "1" else 0.1 * 3


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE ana LOGIN PASSWORD 'pw';
            CREATE TABLE rx (id int PRIMARY KEY, dose numeric(6, 2), patient text);
            INSERT INTO rx VALUES (1, 0.3, 'secret');
            CREATE TABLE by_dose (dose numeric(6, 2) PRIMARY KEY, patient text);
            INSERT INTO by_dose VALUES (0.3, 'secret');
            GRANT SELECT ON rx, by_dose TO ana""")
        ana = c.connect(user="ana", password="pw")
        for table, key in (("rx", "1"), ("by_dose", "0.30")):
            rows = ana.execute(f"SELECT patient FROM {table} WHERE dose = %s::numeric", [DOSE])
            assert rows.fetchall() == [("secret",)]
            got = db.execute("SELECT role FROM daybook.readers(%s, %s)", [table, key]).fetchall()
            if ("ana",) not in got:
                wrong.append(
                    f"readers('{table}', '{key}'): expected ana, who saw the row, got {got}"
                )
    return wrong


run(check)
