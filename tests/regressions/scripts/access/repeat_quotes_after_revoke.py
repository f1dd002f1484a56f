"""After a REVOKE, a repeat still gets a stored 42601 that quotes a row, and leaves no read record.

CONTROL=1 fails by a cast to int instead.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def send(db: psycopg.Connection, request: str, sql: str) -> object:
    try:
        cursor = db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request}'; {sql}; COMMIT")
        while not cursor.description:
            cursor.nextset()
        return cursor.fetchall()
    except psycopg.Error as error:
        db.execute("ROLLBACK")
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, drug text); INSERT INTO rx VALUES (1, 'methadone');
            CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO clerk""")
        sql = f"UPDATE rx SET drug = (drug || '(')::{'int' if CONTROL else 'regtype'}::text"
        assert "methadone" in str(send(c.connect(user="clerk", password="pw"), "once", sql))
        db.execute("REVOKE ALL ON rx FROM clerk")
        clerk = c.connect(user="clerk", password="pw")
        again = [send(clerk, "once", sql)]
        clerk.execute("SET daybook.person = 'second'")
        again.append(send(clerk, "once", sql))
        clerk.execute("SELECT 1")
        listed = ask(db, "SELECT count(*) FROM daybook.readers('rx', '1') WHERE person = 'second'")
        return [f"after the REVOKE: {again}; readers() counts {listed}"] * (
            "methadone" in str(again)
        )


run(check)
