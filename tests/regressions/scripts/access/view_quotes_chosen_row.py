"""A view's reader can still make an error quote the hidden row of its choice

CONTROL=1 gives the hidden rows numbers.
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


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE reader LOGIN PASSWORD 'pw'")
        db.execute(
            "CREATE TABLE labs (id INT PRIMARY KEY, test TEXT, result TEXT); CREATE TABLE released (id INT PRIMARY KEY); CREATE TABLE scale (k INT PRIMARY KEY, label TEXT)"
        )
        secret = "'7'" if CONTROL else "'SECRET'"
        db.execute(
            f"INSERT INTO labs SELECT n, 'INR', CASE WHEN n % 5 = 0 THEN {secret} ELSE (n % 13)::text END FROM generate_series(1, 200) n"
        )
        db.execute(
            "INSERT INTO released SELECT n FROM generate_series(1, 200) n WHERE n % 5 <> 0; INSERT INTO scale SELECT n, 'x' FROM generate_series(1, 12) n"
        )
        db.execute("CREATE VIEW typed AS SELECT id, test, result::int AS value FROM labs")
        db.execute(
            "CREATE VIEW shown AS SELECT t.id, value, label FROM typed t LEFT JOIN scale ON k = value JOIN released r ON r.id = t.id"
        )
        db.execute("GRANT SELECT ON shown TO reader")
        with c.connect(user="reader", password="pw") as reader:
            print("the whole view:", str(ask(reader, "SELECT * FROM shown"))[:80])
            one = ask(reader, "SELECT * FROM shown WHERE id = 10")
        return [f"asking for hidden row 10 gives {one}"] * ("SECRET" in str(one))


run(check)
