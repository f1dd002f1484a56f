"""A repeat is given rows that its role can no longer read (P14; S51).

Steps: a clerk's request reads a row under a policy that looks up her shop, and then changes her staff row
itself. Or it reads a view, which an update then takes the row out of, and the horizon passes that.
Expected: the repeat gets 40003. One whose writes left the policy's columns as it read them gets its rows.
CONTROL=1 tries only those.
"""

import os

import psycopg
from rig import Cluster, run

SCHEMA = """CREATE TABLE rx (shop int, drug text); CREATE TABLE staff (name text PRIMARY KEY, shop int, visits int);
    INSERT INTO rx VALUES (1, 'methadone'); CREATE TABLE hidden AS SELECT * FROM rx;
    CREATE VIEW shown AS SELECT drug FROM hidden WHERE shop = 1; CREATE VIEW whole AS SELECT drug FROM hidden;
    ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON rx USING (shop IN (SELECT shop FROM staff WHERE name = current_user));
    CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON rx, staff, shown, whole TO clerk"""
RESET = "DELETE FROM staff; INSERT INTO staff VALUES ('clerk', 1, 0); UPDATE hidden SET shop = 1"
READ, VISIT = "SELECT drug FROM rx", "UPDATE staff SET visits = visits + 1"
GIVEN = [
    f"{READ}; {VISIT}",
    f"DELETE FROM staff; INSERT INTO staff VALUES ('clerk', 1, 5); {READ}",
    f"{READ}; SAVEPOINT s; DELETE FROM staff; ROLLBACK TO s; {VISIT}",
    f"{READ}; INSERT INTO staff VALUES ('other', 2, 0)",
    f"SELECT * FROM whole; {VISIT}",
]
WITHHELD = [
    f"{READ}; DELETE FROM staff",
    f"{READ}; UPDATE staff SET shop = 2",
    f"SAVEPOINT s; {READ}; ROLLBACK TO s; DELETE FROM staff",
    f"DELETE FROM staff RETURNING ({READ})",
    f"SELECT * FROM shown; {VISIT}",
]


def told(db: psycopg.Connection, sql: str) -> str:
    try:
        cursor, rows = db.execute(sql, prepare=False), []
        while True:
            rows += cursor.fetchall() if cursor.description else []
            if not cursor.nextset():
                return ", ".join(drug for (drug,) in rows)
    except psycopg.DatabaseError as error:
        db.execute("ROLLBACK")
        return str(error.sqlstate)


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        clerk = c.connect(user="clerk", password="pw")
        for n, sql in enumerate(GIVEN + WITHHELD * (os.environ.get("CONTROL") != "1")):
            db.execute(RESET)
            request = f"BEGIN; SET LOCAL daybook.request_id = '{n}'; {sql}; COMMIT"
            assert told(clerk, request) == "methadone", sql
            if READ not in sql:
                db.execute("UPDATE hidden SET shop = 2")
                position = db.info.parameter_status("daybook.position")
                db.execute(f"CALL daybook.advance_horizon({position})")
            expected, got = "methadone" if sql in GIVEN else "40003", told(clerk, request)
            wrong += [f"{sql}: expected {expected}, got {got}"] * (got != expected)
    return wrong


run(check)
