"""The leader merges an update that running it again would refuse.

Steps: (1) Two open transactions each put 10 MiB into another column of one row, and commit. (2) A transaction adds a check
NOT VALID and updates one column of a row. Another sets the checked column to a value that breaks it. The first commits.
Expected: the second commit fails in each case: "The result is always the one that running the statement again would give."
Got: (1) a row of 20 MiB, past the limit of 16, whose other columns can no longer be updated; (2) an update that breaks a check
which was in force for it.
"""

import contextlib

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as one, c.connect() as two:
        one.execute(
            "CREATE TABLE scan (id int PRIMARY KEY, front text, back text); INSERT INTO scan VALUES (1, '', '')"
        )
        for db, column in (one, "front"), (two, "back"):
            db.execute("BEGIN")
            db.execute(f"UPDATE scan SET {column} = %s WHERE id = 1", ["x" * (10 << 20)])
        one.execute("COMMIT")
        with contextlib.suppress(psycopg.Error):
            two.execute("COMMIT")
        size = one.execute("SELECT length(front) + length(back) FROM scan").fetchall()[0][0]
        if size > 16 << 20:
            wrong.append(f"a row may have 16 MiB, and two merged updates made one of {size >> 20}")

        one.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, fills int, dose int); INSERT INTO rx VALUES (1, 0, 5)"
        )
        one.execute("BEGIN")
        one.execute("ALTER TABLE rx ADD CHECK (dose > 0) NOT VALID")
        one.execute("UPDATE rx SET fills = 1 WHERE id = 1")
        two.execute("UPDATE rx SET dose = -1 WHERE id = 1")
        with contextlib.suppress(psycopg.Error):
            one.execute("COMMIT")
        if one.execute("SELECT fills, dose FROM rx").fetchone() == (1, -1):
            wrong.append("an update under CHECK (dose > 0) wrote a row with dose -1")
    return wrong


run(check)
