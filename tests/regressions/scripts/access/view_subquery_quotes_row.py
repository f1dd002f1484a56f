"""An error from a condition in a view's select-list subquery quotes a hidden row.

CONTROL=1 gives the hidden row a number.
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
        db.execute(f"""CREATE TABLE labs (id int PRIMARY KEY, result text); CREATE TABLE scale (k int PRIMARY KEY);
            INSERT INTO labs VALUES (1, '1'), (2, '{7 if CONTROL else "SECRET"}'); INSERT INTO scale VALUES (1);
            CREATE VIEW tally AS SELECT k, (SELECT count(*) FROM labs WHERE result::int = k) AS n FROM scale;
            CREATE VIEW seen AS SELECT k, EXISTS (SELECT FROM labs WHERE result::int = k + 1) AS n FROM scale;
            CREATE ROLE reader LOGIN PASSWORD 'pw'; GRANT SELECT ON tally, seen TO reader""")
        reader = c.connect(user="reader", password="pw")
        answers = {view: ask(reader, f"SELECT * FROM {view}") for view in ("tally", "seen")}
        return [f"{view}: {answer}" for view, answer in answers.items() if "SECRET" in str(answer)]


run(check)
