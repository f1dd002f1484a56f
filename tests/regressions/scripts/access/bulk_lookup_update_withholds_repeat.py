"""A true repeat gets 40003, though nothing has happened since, if its request first updated over 256 rows of a policy's lookup.

Steps: under an id, Ana moves 300 colleagues to another shop, and then inserts a row RETURNING its id. She repeats that at once.
Expected: the id. Got: 40003. CONTROL=1 moves 200.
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


SCHEMA = f"""CREATE TABLE staff (id int PRIMARY KEY, who text, shop int); INSERT INTO staff VALUES (0, 'ana', 1);
    INSERT INTO staff SELECT n, 'u' || n, 2 FROM generate_series(1, {200 if CONTROL else 300}) n;
    GRANT ALL ON rx, staff TO ana; ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
    CREATE POLICY p ON rx USING (shop IN (SELECT shop FROM staff WHERE who = current_user))"""
WORK = ("UPDATE staff SET shop = 3 WHERE shop = 2", "INSERT INTO rx VALUES (2, 1) RETURNING id")


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        apply(db, f"{BASE}; {SCHEMA}")
        first, again = request(c, *WORK), request(c, *WORK)
        assert first[-1] == "COMMIT", first
        return [f"expected {first}, got {again}"] * (again != first)


run(check)
