"""An error quotes a record's number, and `readers()` lists nobody (S74).

Steps: a query for patient 8 has a FULL JOIN whose ON takes a number of patient 7 for a character, or for a position.
An update of patient 7's row does the latter too.
Expected: `readers()` of that row lists each role that was told the number. CONTROL=1 has each select the number.
"""

import os

import psycopg
from rig import Cluster, run

SECRET = 98765432
QUERY = "SELECT rx.id FROM strength s FULL JOIN rx ON rx.drug = s.drug AND {} > s.name WHERE rx.patient = 8"
RECEIPT = "daybook.receipt('SELECT 1', '{}', rx.code)::text"
CASES = {
    "by_character": QUERY.format("(SELECT chr(rx.code))"),
    "by_position": QUERY.format(f"CASE WHEN rx.code = 65 THEN 'z' ELSE {RECEIPT} END"),
    "by_update": f"UPDATE rx SET drug = length({RECEIPT}) WHERE id = 2",
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE TABLE rx (id int PRIMARY KEY, patient int, drug int, code int);
            CREATE TABLE strength (drug int PRIMARY KEY, name text); INSERT INTO strength VALUES (1, ''), (2, '');
            INSERT INTO rx VALUES (1, 8, 1, 65), (2, 7, 2, {SECRET}); GRANT SELECT, UPDATE ON rx, strength TO PUBLIC""")
        for role, sql in CASES.items():
            db.execute(f"CREATE ROLE {role} LOGIN PASSWORD 'pw'")
            reader = c.connect(user=role, password="pw")
            if os.environ.get("CONTROL") == "1":
                said = str(reader.execute("SELECT code FROM rx WHERE id = 2").fetchall())
            else:
                try:
                    reader.execute(sql)
                    raise AssertionError(f"{sql} did not fail")
                except psycopg.DatabaseError as error:
                    said = str(error)
            got = db.execute("SELECT role FROM daybook.readers('rx', '2')").fetchall()
            if str(SECRET) in said and (role,) not in got:
                wrong.append(f"{role} was told `{said}`: expected it in readers(), got {got}")
    return wrong


run(check)
