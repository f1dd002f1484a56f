"""A true repeat is withheld, and a cursor ends, after an unrelated change, if a view reads pg_catalog.

Steps: a view lists an enum's labels from pg_enum. Ana opens a cursor on it, and reads it under an id. Then (1) she loses INSERT
on an unrelated table, or (2) an unrelated table is made and the horizon passes that.
Expected: the labels, which anyone may read. Got: 40003, and in (1) 42501 for the cursor. CONTROL=1 has the view list constants.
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


LABELS = "SELECT 'pill' AS enumlabel" if CONTROL else "SELECT enumlabel FROM pg_enum"
CASES = [
    ("an unrelated REVOKE INSERT", "REVOKE INSERT ON other FROM ana"),
    ("a new table and the horizon", f"CREATE TABLE later (n int); {HORIZON}"),
]


def attempt(name: str, change: str) -> list[str]:
    with Cluster() as c, c.connect() as db:
        apply(
            db,
            f"{BASE}; CREATE TYPE form AS ENUM ('pill'); CREATE VIEW v AS {LABELS}; GRANT SELECT ON v TO ana",
        )
        ana = c.connect(user="ana", password="pw")
        ana.execute("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM v")
        first = request(c, "SELECT * FROM v")
        assert first[-1] == "COMMIT", first
        apply(db, change)
        again = request(c, "SELECT * FROM v")
        try:
            fetched: object = ana.execute("FETCH ALL c").fetchall()
        except psycopg.Error as error:
            fetched = error.sqlstate
        wrong = [f"after {name}, the repeat got {again}"] * (again != first)
        return wrong + [f"after {name}, the cursor got {fetched}"] * (fetched != first[0])


run(lambda: [line for case in CASES for line in attempt(*case)])
