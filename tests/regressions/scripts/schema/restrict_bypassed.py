"""ON DELETE RESTRICT does not protect a row that a cascade also reaches.

Steps: a dispensing names its patient with ON DELETE RESTRICT, and its prescription with ON DELETE CASCADE. The
prescription names the patient with ON DELETE CASCADE. Delete the patient. The same with one table that has a
restricting and a cascading key, and with ON UPDATE.

Expected, as in PostgreSQL: an error of class 23, and the rows stay.
Got: the statement succeeds, and the dispensing is deleted.
"""

import psycopg
from rig import Cluster, run

CASES = [
    (
        """CREATE TABLE patient (id int PRIMARY KEY);
        CREATE TABLE rx (id int PRIMARY KEY, patient int REFERENCES patient ON DELETE CASCADE);
        CREATE TABLE dispensing (id int PRIMARY KEY, rx int REFERENCES rx ON DELETE CASCADE,
                                 patient int REFERENCES patient ON DELETE RESTRICT);
        INSERT INTO patient VALUES (1); INSERT INTO rx VALUES (1, 1); INSERT INTO dispensing VALUES (1, 1, 1)""",
        "DELETE FROM patient",
        "dispensing",
    ),
    (
        """CREATE TABLE staff (id int PRIMARY KEY);
        CREATE TABLE approval (id int PRIMARY KEY, signer int REFERENCES staff ON DELETE RESTRICT,
                               author int REFERENCES staff ON DELETE CASCADE);
        INSERT INTO staff VALUES (1); INSERT INTO approval VALUES (1, 1, 1)""",
        "DELETE FROM staff",
        "approval",
    ),
    (
        """CREATE TABLE drug (id int PRIMARY KEY);
        CREATE TABLE lot (id int PRIMARY KEY, drug int REFERENCES drug ON UPDATE RESTRICT,
                          FOREIGN KEY (drug) REFERENCES drug ON UPDATE CASCADE);
        INSERT INTO drug VALUES (1); INSERT INTO lot VALUES (1, 1)""",
        "UPDATE drug SET id = 2",
        "lot",
    ),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        db = c.connect()
        for setup, statement, child in CASES:
            db.execute(setup)
            try:
                db.execute(statement)
            except psycopg.IntegrityError:
                continue
            rows = db.execute(f"SELECT * FROM {child}").fetchall()
            wrong.append(
                f"{statement}: expected a refusal, but it succeeded and {child} holds {rows}"
            )
    return wrong


run(check)
