"""A true repeat of a committed request gets 42501, if it passed over a bad value for a table that has any CHECK.

Steps: under an id, Ana inserts a text that is too long in a savepoint, goes on, and commits. Then (1) she loses an unrelated
table, or (2) an unrelated table is made and the horizon passes that. She repeats the request.
Expected: the first results, or at worst 40003. Got: 42501, which says that nothing was written. CONTROL=1 has no CHECK.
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


CASES = [
    ("an unrelated REVOKE", "REVOKE SELECT ON other FROM ana"),
    ("a new table and the horizon", f"CREATE TABLE later (n int); {HORIZON}"),
]


def attempt(name: str, change: str) -> list[str]:
    with Cluster() as c, c.connect() as db:
        apply(db, f"{BASE}; GRANT ALL ON rx TO ana")
        if not CONTROL:
            db.execute("ALTER TABLE rx ADD CHECK (id > 0)")
        statement = "?INSERT INTO rx VALUES (2, 1, 'much too long')"
        first = request(c, statement)
        assert first[-1] == "COMMIT", first
        apply(db, change)
        again = request(c, statement)
        is_right = again == first or str(again[-1]).startswith("40003")
        return [f"after {name}, a committed request got {again}"] * (not is_right)


run(lambda: [line for case in CASES for line in attempt(*case)])
