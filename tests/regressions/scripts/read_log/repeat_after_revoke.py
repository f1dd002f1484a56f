"""After REVOKE, a repeat under a request id still gives the role the rows of its first try.

Steps: a clerk commits a transaction under a request id that reads `rx` and writes. Every privilege on `rx` is revoked. The clerk
repeats it on a new connection. The read is of the feed; of `daybook.log`; joined to a scratch table that the transaction makes and
drops; or of a column that has since been renamed, with the horizon past the rename.
Expected: 40003 and no rows (P78, P79; docs/read-log.md). Got: the rows.

CONTROL=1 reads the table plainly.
"""

import os
from contextlib import closing

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(c: Cluster, request: str, steps: list[str]) -> str:
    shown = []
    with closing(c.connect(user="clerk", password="pw")) as db:
        try:
            for sql in ["BEGIN", f"SET LOCAL daybook.request_id = '{request}'", *steps, "COMMIT"]:
                cursor = db.execute(sql)
                shown += cursor.fetchall() if cursor.description else []
        except psycopg.Error as error:
            print(f"{request}: {error.sqlstate}")
    return str(shown) if shown else ""


def check() -> list[str]:
    with Cluster() as c:
        admin, wrong = c.connect(), []
        admin.execute("""
            CREATE TABLE rx (id int PRIMARY KEY, drug text); CREATE TABLE done (name text PRIMARY KEY);
            CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON done TO clerk; GRANT CREATE ON SCHEMA public TO clerk""")
        [(at,)] = admin.execute("INSERT INTO rx VALUES (1, 'methadone') RETURNING _position")
        cases = {
            "feed": [f"SELECT * FROM daybook.changes({at - 1}) WHERE position <= {at}"],
            "log": [f"SELECT * FROM daybook.log WHERE position = {at}"],
            "scratch": [
                "CREATE TABLE wanted (id int PRIMARY KEY)",
                "INSERT INTO wanted VALUES (1)",
                "SELECT drug FROM rx JOIN wanted USING (id)",
                "DROP TABLE wanted",
            ],
            "renamed": ["SELECT drug FROM rx"],
        }
        for name, steps in cases.items():
            steps = [
                *(["SELECT * FROM rx"] if CONTROL else steps),
                f"INSERT INTO done VALUES ('{name}')",
            ]
            admin.execute("GRANT SELECT ON rx, daybook.log TO clerk")
            assert attempt(c, name, steps)
            admin.execute("REVOKE ALL ON rx, daybook.log FROM clerk")
            if name == "renamed":
                admin.execute("ALTER TABLE rx RENAME drug TO medicine")
                [(now,)] = admin.execute("INSERT INTO done VALUES ('') RETURNING _position")
                admin.execute(f"CALL daybook.advance_horizon({now})")
            if rows := attempt(c, name, steps):
                wrong.append(f"{name}: after REVOKE the repeat gave {rows:.170}")
        return wrong


run(check)
