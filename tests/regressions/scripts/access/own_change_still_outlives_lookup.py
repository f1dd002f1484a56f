"""A repeat still gets rows that its own request shut its role out of (S51; P14, P79).

Steps: a policy on rx looks up staff. Ana's request reads rx and then changes her staff row, so that a new query gives nothing.
(1) The column that she changes is read by staff's own policy. (2) She sets to NULL a column that was added with a default.
(3) The read is a receipt.
Expected: 40003. Got: the row.
CONTROL=1 reads with SELECT, and deletes the staff row.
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


STAFF = """CREATE TABLE staff (who text PRIMARY KEY, ward text, active bool); INSERT INTO staff VALUES ('ana', 'north', true);
    GRANT ALL ON staff, rx TO ana; ALTER TABLE rx ENABLE ROW LEVEL SECURITY;"""
POLICY = "CREATE POLICY p ON rx USING (ward = (SELECT {} FROM staff WHERE who = current_user))"
NESTED = "ALTER TABLE staff ENABLE ROW LEVEL SECURITY; CREATE POLICY a ON staff USING (active) WITH CHECK (true);"
ADDED = "ALTER TABLE staff ADD post text DEFAULT 'north';"
READ = "SELECT drug FROM rx"
CASES = [
    (
        "the lookup's policy",
        NESTED + POLICY.format("ward"),
        READ,
        "UPDATE staff SET active = false",
    ),
    ("an added column", ADDED + POLICY.format("post"), READ, "UPDATE staff SET post = NULL"),
    (
        "a receipt",
        POLICY.format("ward"),
        f"SELECT daybook.receipt('{READ}', '{{}}', NULL)::text",
        "DELETE FROM staff",
    ),
]


def attempt(name: str, schema: str, *statements: str) -> list[str]:
    statements = (READ, "DELETE FROM staff") if CONTROL else statements
    with Cluster() as c, c.connect() as db:
        for it in f"{BASE}; {STAFF} {schema}".split(";"):
            db.execute(it)
        assert "secret" in str(request(c, *statements))
        assert not c.connect(user="ana", password="pw").execute(READ).fetchall()
        return (
            [f"{name}: expected 40003, got the row"]
            if "secret" in str(request(c, *statements))
            else []
        )


run(lambda: [line for case in CASES for line in attempt(*case)])
