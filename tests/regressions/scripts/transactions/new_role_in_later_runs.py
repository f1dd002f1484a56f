"""A role that its own transaction has made stays itself, whenever another role takes its id (P184, P9).

Steps: a transaction makes two roles and takes them in turn, with a savepoint and a held cursor. Another
connection makes a role before any one of its statements.
Expected: each row names the role that wrote it, the cursor can be read, and the session keeps its role.
CONTROL=1 makes no other role.
"""

import os

import psycopg
from rig import Cluster, run

SCRIPT = """BEGIN; CREATE ROLE {a}; CREATE ROLE {b}; GRANT ALL ON said TO {a}, {b};
    SET ROLE {a}; INSERT INTO said VALUES ('{a}'); SAVEPOINT s;
    SET LOCAL ROLE {b}; INSERT INTO said VALUES ('undone'); ROLLBACK TO s; INSERT INTO said VALUES ('{a}');
    DECLARE c CURSOR WITH HOLD FOR SELECT DISTINCT current_user::text FROM said;
    SET LOCAL ROLE {b}; INSERT INTO said VALUES ('{b}'); SET ROLE {a}; COMMIT"""
STEPS = SCRIPT.split(";")


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE said (meant text, was text DEFAULT current_user)")
        for before in range(len(STEPS)):
            a, b, db = f"a{before}", f"b{before}", c.connect()
            try:
                for place, step in enumerate(STEPS):
                    if place == before and os.environ.get("CONTROL") != "1":
                        other.execute(f"CREATE ROLE other{before}")
                    db.execute(step.format(a=a, b=b))
                questions = (
                    "FETCH c",
                    "SELECT current_user",
                    "DELETE FROM said RETURNING meant = was",
                )
                got: object = [db.execute(sql).fetchall() for sql in questions]
            except psycopg.Error as error:
                got = error
            if got != [[(a,)], [(a,)], [(True,)] * 3]:
                wrong.append(f"another role before {STEPS[before].strip()}: {got}")
            db.close()
            other.execute("DELETE FROM said")
    return wrong


run(check)
