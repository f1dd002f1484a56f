"""After another's ADD COLUMN, COMMIT binds a name of an answered write to the new column: a dose of 5 is saved as 900.

Expected: 5, or 40001. CONTROL=1 gives the new column another name.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    name = "other" if os.environ.get("CONTROL") == "1" else "dose"
    with Cluster() as c, c.connect() as db, c.connect() as app:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, dose INT); INSERT INTO rx VALUES (1, 5)")
        db.execute("CREATE TABLE scale (factor INT); INSERT INTO scale VALUES (1)")
        app.execute("BEGIN")
        app.execute("UPDATE rx SET dose = (SELECT dose * factor FROM scale) WHERE id = 1")
        db.execute(f"ALTER TABLE scale ADD {name} INT DEFAULT 900")
        try:
            app.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return []
        [(dose,)] = db.execute("SELECT dose FROM rx")
        return [f"the answered UPDATE meant rx.dose, 5, and {dose} was saved"] * (dose != 5)


run(check)
