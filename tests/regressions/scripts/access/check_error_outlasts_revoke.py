"""A failed request's repeat still quotes a row's value after its role has lost the table, if a CHECK raised the error (P14, P79).

Steps: under a request id, (1) an UPDATE that reads no column, or (2) ADD CHECK, fails with 22P02, which quotes "secret".
Ana then loses SELECT, or the table's ownership, and repeats the request.
Expected: 42501. Got: the quoted value.
CONTROL=1 has a SELECT raise the error.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
BASE = """CREATE ROLE ana LOGIN PASSWORD 'pw'; CREATE TABLE visit (n int); GRANT ALL ON visit TO ana;
    CREATE TABLE rx (id int PRIMARY KEY, ward text, drug text); INSERT INTO rx VALUES (1, 'north', 'secret')"""


def request(c: Cluster, *statements: str) -> object:
    with c.connect(user="ana", password="pw") as ana:
        try:
            with ana.transaction():
                ana.execute("SET LOCAL daybook.request_id = 'r'")
                results = [ana.execute(it) for it in (*statements, "INSERT INTO visit VALUES (1)")]
                return [it.fetchall() for it in results if it.description]
        except psycopg.Error as error:
            return f"{error.sqlstate} {error.diag.message_primary}"


CASES = [
    (
        "GRANT ALL ON rx TO ana; ALTER TABLE rx ADD CHECK (ward <> 'z' OR drug::int > 0)",
        "UPDATE rx SET ward = 'z'",
        "REVOKE SELECT ON rx FROM ana",
    ),
    (
        "GRANT CREATE ON SCHEMA public TO ana; ALTER TABLE rx OWNER TO ana",
        "ALTER TABLE rx ADD CHECK (drug::int > 0)",
        "CREATE ROLE heir; ALTER TABLE rx OWNER TO heir",
    ),
]


def attempt(schema: str, statement: str, change: str) -> list[str]:
    statement = "SELECT drug::int FROM rx" if CONTROL else statement
    with Cluster() as c, c.connect() as db:
        db.execute(f"{BASE}; {schema}")
        assert "secret" in str(request(c, statement))
        db.execute(change)
        assert db.execute("SELECT has_table_privilege('ana', 'rx', 'SELECT')").fetchall() == [
            (False,)
        ]
        again = request(c, statement)
        return [f"{statement}: expected 42501, got {again}"] if "secret" in str(again) else []


run(lambda: [line for case in CASES for line in attempt(*case)])
