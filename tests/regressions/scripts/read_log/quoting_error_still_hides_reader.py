"""An error quotes a record, and `readers()` lists nobody (P88).

Steps: a query for patient 8 has a FULL JOIN whose ON fails on a row of patient 7, and quotes it. One role makes it fail with 42703, one
with 42601, and a third selects from a view that asks for the receipt of a failing cast.
Expected: `readers()` of that row lists each that was told of it. Got: not the second. CONTROL=1 has each send the failing cast itself.
"""

import os

import psycopg
from rig import Cluster, run

QUERY = "SELECT rx.id FROM strength s FULL JOIN rx ON rx.drug = s.drug AND {} WHERE rx.patient = 8"
CAST = QUERY.format("rx.dose::int >= s.mg")
OTHER = QUERY.format("CASE WHEN rx.dose = '5' THEN true ELSE {}::text > s.mg::text END")
CASES = {
    "by_column": [OTHER.format("has_column_privilege('strength', rx.dose, 'select')")],
    "by_syntax": [OTHER.format("daybook.receipt(rx.dose, '{}', NULL)")],
    "by_view": [
        f"CREATE VIEW v AS SELECT daybook.receipt('{CAST}', '{{}}', NULL) r",
        "SELECT r FROM v",
    ],
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, patient int, drug int, dose text);
            CREATE TABLE strength (drug int PRIMARY KEY, mg int); INSERT INTO strength VALUES (1, 5), (2, 5);
            INSERT INTO rx VALUES (1, 8, 1, '5'), (2, 7, 2, 'secret');
            GRANT SELECT ON rx, strength TO PUBLIC; GRANT CREATE ON SCHEMA public TO PUBLIC""")
        for role, steps in CASES.items():
            db.execute(f"CREATE ROLE {role} LOGIN PASSWORD 'pw'")
            said, reader = "", c.connect(user=role, password="pw")
            try:
                for sql in [CAST] if os.environ.get("CONTROL") == "1" else steps:
                    reader.execute(sql)
            except psycopg.DatabaseError as error:
                said = str(error)
            got = db.execute("SELECT role FROM daybook.readers('rx', '2')").fetchall()
            print(role, repr(said), got)
            if "secret" in said and (role,) not in got:
                wrong.append(f"{role} was told `{said}`: expected it in readers(), got {got}")
    return wrong


run(check)
