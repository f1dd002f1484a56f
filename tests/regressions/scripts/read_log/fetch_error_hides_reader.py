"""The error of a FETCH or of a receipt quotes a record, and `readers()` lists nobody (P88).

Steps: a query for patient 8 casts a column in a LEFT JOIN's ON. The cast fails on a row of patient 7, and quotes it.
One role runs the query through a cursor, and another asks for its receipt.
Expected: `readers()` of that row lists each as possible, as it does a role that sends the query itself.
Got: neither. A plan need not meet that row, so each also asks for both patients, and its refusal must be listed.
CONTROL=1 has both send the query itself.
"""

import itertools
import os

import psycopg
from rig import Cluster, run

QUERY = "SELECT rx.id, s.mg FROM strength s LEFT JOIN rx ON rx.drug = s.drug AND rx.dose::int >= s.mg WHERE rx.patient = 8"
CASES = {
    "by_cursor": ["BEGIN", f"DECLARE c CURSOR FOR {QUERY}", "FETCH ALL c"],
    "by_receipt": [f"SELECT daybook.receipt('{QUERY}', '{{}}', NULL)"],
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, patient int, drug int, dose text);
            CREATE TABLE strength (drug int PRIMARY KEY, mg int);
            INSERT INTO strength SELECT n, 5 FROM generate_series(1, 20001) n;
            INSERT INTO rx SELECT n, 8, n, '5' FROM generate_series(1, 20000) n;
            INSERT INTO rx VALUES (20001, 7, 20001, 'secret'); GRANT SELECT ON rx, strength TO PUBLIC""")
        for (name, steps), is_asked in itertools.product(CASES.items(), [False, True]):
            role = f"{name}_{int(is_asked)}"
            db.execute(f"CREATE ROLE {role} LOGIN PASSWORD 'pw'")
            said, reader = "", c.connect(user=role, password="pw")
            try:
                for sql in [QUERY] if os.environ.get("CONTROL") == "1" else steps:
                    reader.execute(sql.replace("= 8", "IN (7, 8)") if is_asked else sql)
            except psycopg.DataError as error:
                said = str(error)
            assert "secret" in said or not is_asked
            got = db.execute("""SELECT role FROM daybook.readers('rx', '20001')
                JOIN daybook.reads USING (time, role) WHERE kind = 'refusal'""").fetchall()
            if "secret" in said and (role,) not in got:
                wrong.append(f"{role} was told `{said}`: expected it in readers(), got {got}")
    return wrong


run(check)
