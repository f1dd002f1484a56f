"""A true repeat gets 40003, though nothing has happened since, if its request added a row to a policy's lookup (P14).

Steps: a project is seen by its members and its owner. Under a request id, Ana (1) inserts a project RETURNING id and
then makes herself a member, (2) joins a project and then updates it RETURNING id, where members have ON DELETE CASCADE,
or (3) reads, and adds a colleague to a staff table that the policy scans. She repeats the request at once.
Expected: the first rows, which she can still read. Got: 40003, for good, so she never learns the new id.
CONTROL=1 leaves out the write to the lookup.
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


PROJECTS = """CREATE TABLE project (id int PRIMARY KEY, owner text, name text);
    CREATE TABLE member (p int REFERENCES project ON DELETE CASCADE, who text, PRIMARY KEY (p, who));
    INSERT INTO project VALUES (9, 'bob', 'x'); GRANT ALL ON project, member TO ana;
    ALTER TABLE project ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON project USING
    (EXISTS (SELECT 1 FROM member WHERE p = project.id AND who = current_user) OR owner = current_user)"""
STAFF = """CREATE TABLE staff (id int PRIMARY KEY, who text, ward text); INSERT INTO staff VALUES (1, 'ana', 'north');
    GRANT ALL ON staff, rx TO ana; ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
    CREATE POLICY p ON rx USING (ward IN (SELECT ward FROM staff WHERE who = current_user))"""


def adds(row: str) -> list[str]:
    return [] if CONTROL else [f"INSERT INTO {row}"]


CASES = [
    (
        "new project",
        PROJECTS,
        [
            "INSERT INTO project VALUES (1, 'ana', 'n') RETURNING id",
            *adds("member VALUES (1, 'ana')"),
        ],
        "",
    ),
    (
        "join, then update",
        PROJECTS,
        [
            *adds("member VALUES (9, 'ana')"),
            "UPDATE project SET name = 'y' WHERE id = 9 RETURNING id",
        ],
        "",
    ),
    ("new colleague", STAFF, ["SELECT drug FROM rx", *adds("staff VALUES (2, 'cy', 'south')")], ""),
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
