"""An index that fails on a row at `COMMIT` tells of that row, and `readers()` lists nobody (P88).

Steps: BEGIN; CREATE INDEX on an expression that fails for record 1 alone; COMMIT, in a table too large to index at once.
Expected: the session is listed. Got: its refusal has no statement, so it is not. CONTROL=1 leaves out BEGIN.
"""

import os

import psycopg
from rig import Cluster, run

INDEX = "CREATE INDEX ON rx ((1 / (id <> 1 OR drug <> 'secret')::int))"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as ann:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, drug text);
            INSERT INTO rx SELECT n, 'secret' FROM generate_series(1, 5000) n""")
        try:
            for sql in [INDEX] if os.environ.get("CONTROL") == "1" else ["BEGIN", INDEX, "COMMIT"]:
                ann.execute(sql)
        except psycopg.errors.DivisionByZero:
            got = db.execute("SELECT session FROM daybook.readers('rx', '1')").fetchall()
            return ["it learned the drug, and is not listed"] * ((ann.info.backend_pid,) not in got)
        raise AssertionError("the index was built")


run(check)
