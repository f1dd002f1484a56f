"""With ORDER BY an indexed column and a LIMIT, a bound on the primary key that fails is ignored: a row is shown, saved or deleted.

CONTROL=1 has no index.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = """
CREATE TABLE job (id int PRIMARY KEY, rank int);
INSERT INTO job SELECT g, g * 7 % 500 FROM generate_series(1, 30000) g;
CREATE TABLE mark (n int, word text);
INSERT INTO mark VALUES (2, 'x'), (3, NULL);
CREATE TABLE picked (id int);
"""
FIRST = "SELECT id FROM job WHERE id < {} ORDER BY rank LIMIT 1"
TWO_ROWS = FIRST.format("(SELECT n FROM mark)")
STATEMENTS = [
    TWO_ROWS,
    FIRST.format("(SELECT word::int FROM mark WHERE n = 2)"),
    f"SELECT ({FIRST.format('word::int')}) FROM mark",
    f"INSERT INTO picked {TWO_ROWS} RETURNING id",
    f"DELETE FROM job WHERE id = ({TWO_ROWS}) RETURNING id",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(SETUP)
        if not CONTROL:
            db.execute("CREATE INDEX ON job (rank)")
        for statement in STATEMENTS:
            try:
                wrong.append(f"{statement} gave {db.execute(statement).fetchall()}, and no error")
            except psycopg.Error as error:
                assert error.sqlstate in ("21000", "22P02"), error
    return wrong


run(check)
