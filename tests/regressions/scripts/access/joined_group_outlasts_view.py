"""A cursor and a repeat still give a row that a new membership hides, if a view excludes what a policy admits.

Steps: a view leaves out the prescriptions in `blocked`, whose policy shows its rows to the group `barred`. Ana opens a cursor
on the view, and reads it under an id. She is then put in the group, and the view shows her nothing, at any position.
Expected: 42501 and 40003. Got: the row. CONTROL=1 has the view call pg_has_role itself.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
BASE = """CREATE ROLE ana LOGIN PASSWORD 'pw'; CREATE ROLE barred; CREATE TABLE visit (n int); CREATE TABLE other (n int);
    CREATE TABLE rx (id int PRIMARY KEY, shop int, drug varchar(6)); INSERT INTO rx VALUES (1, 1, 'secret');
    GRANT ALL ON visit, other TO ana"""
HORIZON = "INSERT INTO other VALUES (1); CALL daybook.advance_horizon({position})"


def apply(db: psycopg.Connection, script: str) -> None:
    for it in filter(str.strip, script.split(";")):
        db.execute(it.format(position=db.info.parameter_status("daybook.position")))


def request(c: Cluster, *statements: str) -> list[object]:
    """A statement that starts with `?` is in a savepoint, and its bad value is passed over."""
    got: list[object] = []
    with c.connect(user="ana", password="pw") as ana:
        try:
            with ana.transaction():
                ana.execute("SET LOCAL daybook.request_id = 'r'")
                for it in (*statements, "INSERT INTO visit VALUES (1)"):
                    if it.startswith("?"):
                        try:
                            with ana.transaction():
                                ana.execute(it[1:])
                        except psycopg.DataError as error:
                            got.append(error.diag.message_primary)
                    elif (result := ana.execute(it)).description:
                        got.append(result.fetchall())
            return [*got, "COMMIT"]
        except psycopg.Error as error:
            return [*got, f"{error.sqlstate} {error.diag.message_primary}"]


TEST = "NOT pg_has_role('barred', 'member')" if CONTROL else "id NOT IN (SELECT id FROM blocked)"
SCHEMA = f"""CREATE TABLE blocked (id int); INSERT INTO blocked VALUES (1); ALTER TABLE blocked ENABLE ROW LEVEL SECURITY;
    CREATE POLICY p ON blocked USING (pg_has_role('barred', 'member')); CREATE ROLE keeper; GRANT SELECT ON rx, blocked TO keeper;
    CREATE VIEW v AS SELECT drug FROM rx WHERE {TEST}; ALTER VIEW v OWNER TO keeper; GRANT SELECT ON v TO ana"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        apply(db, f"{BASE}; {SCHEMA}")
        past = db.info.parameter_status("daybook.position")
        ana = c.connect(user="ana", password="pw")
        ana.execute("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM v")
        first = request(c, "SELECT * FROM v")
        assert first[-1] == "COMMIT", first
        db.execute("GRANT barred TO ana")
        assert not ana.execute("SELECT * FROM v").fetchall()
        assert not ana.execute(f"SELECT * FROM v AS OF POSITION {past}").fetchall()
        again = request(c, "SELECT * FROM v")
        try:
            fetched: object = ana.execute("FETCH ALL c").fetchall()
        except psycopg.Error as error:
            fetched = error.sqlstate
        got = {"repeat": again, "cursor": fetched}
        return [f"the {what} gave {it}" for what, it in got.items() if "secret" in str(it)]


run(check)
