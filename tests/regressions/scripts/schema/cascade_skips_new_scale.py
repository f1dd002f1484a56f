"""ON UPDATE actions do not fire when a NUMERIC key changes only its scale, as from 2.50 to 2.5.

Promise: P207, values and queries follow PostgreSQL 15 but for the differences that the manual lists. This one is not listed.
Steps: three tables refer to a NUMERIC key, with ON UPDATE CASCADE, SET NULL and RESTRICT. The key is tidied with trim_scale.
Expected, as in PostgreSQL 15: the first child and its generated label show 2.5, the second is NULL, and the third refuses.
Got: the parent shows 2.5, the children keep 2.50, and RESTRICT lets the update through.
CONTROL=1 gives the key another value.
"""

import os

import psycopg
from rig import Cluster, run

NEW = "mg + 10" if os.environ.get("CONTROL") == "1" else "trim_scale(mg)"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""
            CREATE TABLE strengths (mg NUMERIC PRIMARY KEY);
            CREATE TABLE follows (mg NUMERIC REFERENCES strengths ON UPDATE CASCADE,
                                  label TEXT GENERATED ALWAYS AS (mg::text || ' mg') STORED);
            CREATE TABLE clears (mg NUMERIC REFERENCES strengths ON UPDATE SET NULL);
            CREATE TABLE refuses (mg NUMERIC REFERENCES strengths ON UPDATE RESTRICT);
            INSERT INTO strengths VALUES (2.50), (5.0);
            INSERT INTO follows VALUES (2.50);
            INSERT INTO clears VALUES (2.50);
            INSERT INTO refuses VALUES (5.0)""")
        try:
            [(mg,)] = db.execute(
                f"UPDATE strengths SET mg = {NEW} WHERE mg = 2.5 RETURNING mg::text"
            )
        except psycopg.errors.FeatureNotSupported:
            return []
        for query, expected in (
            ("SELECT mg::text, label FROM follows", [(mg, f"{mg} mg")]),
            ("SELECT mg::text FROM clears", [(None,)]),
        ):
            if (got := db.execute(query).fetchall()) != expected:
                wrong.append(f"{query}: expected {expected}, got {got}")
        try:
            db.execute(f"UPDATE strengths SET mg = {NEW} WHERE mg = 5")
            wrong.append("RESTRICT: expected an error, got UPDATE 1")
        except psycopg.IntegrityError:
            pass
    return wrong


run(check)
