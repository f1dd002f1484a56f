"""A diff is refused for a change of columns that came after its span (P39).

Steps: update a row. Later drop a column, and add another of its name. Ask for the diff of that update, without the column.
Expected: the update. Got: 55000. CONTROL=1 changes no column.
"""

import os

import psycopg
import pytest
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, dose int, note int)")
        [(a,)] = db.execute("INSERT INTO rx VALUES (1, 5, 0) RETURNING _position")
        [(b,)] = db.execute("UPDATE rx SET dose = 6 RETURNING _position")
        if os.environ.get("CONTROL") != "1":
            db.execute("ALTER TABLE rx DROP note; ALTER TABLE rx ADD note int")
            for rest in ("* FROM {}", "dose FROM {} WHERE note IS NULL"):
                with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
                    db.execute("SELECT " + rest.format(f"diff('rx', {a}, {b})"))
        try:
            assert db.execute(f"SELECT dose FROM diff('rx', {a}, {b})").fetchall() == [(6,)]
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            return [f"expected the update, got 55000: {error}"]
        return []


run(check)
