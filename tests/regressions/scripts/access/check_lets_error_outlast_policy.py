"""A stored error quotes a row that its role can no longer read, if the statement's target has any CHECK.

Steps: under an id, Ana's INSERT ... SELECT fails with 22P02, which quotes "secret". Then (1) she joins a group that the policy
bars, (2) the row leaves her view and the horizon passes, or (3) the request itself deletes her row of the policy's lookup.
Expected: the repeat gets 42501. Got: the quoted value. CONTROL=1 has no CHECK.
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


POLICY = "GRANT SELECT ON rx TO ana; ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON rx USING"
COPY = "INSERT INTO other SELECT drug::int FROM"
STAFF = "CREATE TABLE staff (who text PRIMARY KEY, shop int); INSERT INTO staff VALUES ('ana', 1); GRANT SELECT, DELETE ON staff TO ana"
VIEW = "CREATE VIEW v AS SELECT drug FROM rx WHERE shop = 1; GRANT SELECT ON v TO ana"
CASES = [
    (
        "a group",
        f"{POLICY} (NOT pg_has_role('barred', 'member'))",
        "rx",
        [f"{COPY} rx"],
        "GRANT barred TO ana",
    ),
    ("a view", VIEW, "v", [f"{COPY} v"], f"UPDATE rx SET shop = 2; {HORIZON}"),
    (
        "a lookup",
        f"{STAFF}; {POLICY} (shop IN (SELECT shop FROM staff WHERE who = current_user))",
        "rx",
        [f"?{COPY} rx", "DELETE FROM staff"],
        "",
    ),
]


def attempt(name: str, schema: str, source: str, statements: list[str], change: str) -> list[str]:
    with Cluster() as c, c.connect() as db:
        apply(db, f"{BASE}; {schema}")
        if not CONTROL:
            db.execute("ALTER TABLE other ADD CHECK (n > 0)")
        assert "secret" in str(request(c, *statements))
        apply(db, change)
        assert (
            not c.connect(user="ana", password="pw")
            .execute(f"SELECT drug FROM {source}")
            .fetchall()
        )
        again = request(c, *statements)
        return [f"{name}: expected 42501, got {again}"] * ("secret" in str(again))


run(lambda: [line for case in CASES for line in attempt(*case)])
