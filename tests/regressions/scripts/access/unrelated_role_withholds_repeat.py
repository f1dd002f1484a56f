"""A repeat is newly withheld for a gain, or for the loss of something else, under pg_has_role or has_table_privilege (P14).

Steps: Ana, of north, commits a request that reads. Then (1) she is also given south, (2) south, which she never had,
is dropped with its rows, or (3) she loses an unrelated group, where the statement read a plain view and called has_table_privilege.
Expected: the first rows, which she can still read. Got: 40003. Open cursors end too.
CONTROL=1 leaves the change out.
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


WARDS = """CREATE ROLE north; CREATE ROLE south; GRANT north TO ana; INSERT INTO rx VALUES (2, 'south', 'x');
    GRANT ALL ON rx TO ana; ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON rx USING (pg_has_role(ward, 'MEMBER'))"""
VIEW = "CREATE ROLE club; GRANT club TO ana; CREATE VIEW v AS SELECT drug FROM rx; GRANT SELECT ON v TO ana"
CASES = [
    ("a gain", WARDS, ["SELECT drug FROM rx"], "GRANT south TO ana"),
    (
        "another's role",
        WARDS,
        ["SELECT drug FROM rx"],
        "DELETE FROM rx WHERE id = 2; DROP ROLE south",
    ),
    (
        "another group",
        VIEW,
        ["SELECT drug, has_table_privilege('visit', 'INSERT') FROM v"],
        "REVOKE club FROM ana",
    ),
]


def attempt(name: str, schema: str, statements: list[str], change: str) -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute(BASE)
        past = db.info.parameter_status("daybook.position")
        statements = [it.format(past=past) for it in statements]
        for it in schema.split(";"):
            db.execute(it)
        first = request(c, *statements)
        assert isinstance(first, list), first
        if change and not CONTROL:
            c.connect().execute(change)
        again = request(c, *statements)
        return [] if again == first else [f"{name}: expected {first}, got {again}"]


run(lambda: [line for case in CASES for line in attempt(*case)])
