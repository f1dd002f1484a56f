"""Renumbering patients gives their dispensings to other patients. The UPDATE succeeds, and every foreign key holds.

Steps: every foreign key is ON UPDATE CASCADE.
1. A prescription's key is (patient, number). A dispensing refers both to its patient and to its prescription.
   Each of three patients has one of each. Run `UPDATE patient SET id = id + 1`, which docs/schema.md says works.
2. In a fresh copy, swap two patients' numbers.
3. A member of staff refers to a manager in the same pharmacy. Swap two pharmacies' numbers.
4. Two tables refer to each other's keys. Swap two keys, with a timeout of five seconds.

Expected: each row keeps its parent, or the statement is refused. PostgreSQL refuses all four.
Got: 1. Ann's dispensing is Bob's, and Bob's is Cy's; 2. Ann's and Bob's have changed places; 3. each clerk has the
other pharmacy's manager; 4. the statement runs until its timeout.

With CONTROL=1 the new numbers are none of the old ones.
"""

import os

import psycopg
from rig import Cluster, run

SHIFT, SUM = (10, 13) if os.environ.get("CONTROL") == "1" else (1, 3)
PATIENTS = """
CREATE TABLE patient (id int PRIMARY KEY, name text);
CREATE TABLE rx (patient int REFERENCES patient ON UPDATE CASCADE, number int, PRIMARY KEY (patient, number));
CREATE TABLE dispensing (
  made_for text PRIMARY KEY,
  patient  int REFERENCES patient ON UPDATE CASCADE,
  number   int,
  FOREIGN KEY (patient, number) REFERENCES rx ON UPDATE CASCADE);
INSERT INTO patient VALUES (1, 'Ann'), (2, 'Bob'), (3, 'Cy');
INSERT INTO rx SELECT id, 1 FROM patient;
INSERT INTO dispensing SELECT name, id, 1 FROM patient"""
STAFF = """
CREATE TABLE staff (pharmacy int, id int, manager int, town text, PRIMARY KEY (pharmacy, id),
  FOREIGN KEY (pharmacy, manager) REFERENCES staff ON UPDATE CASCADE);
INSERT INTO staff VALUES (1, 1, NULL, 'Ayr'), (1, 2, 1, 'Ayr'), (2, 1, NULL, 'Bath'), (2, 3, 1, 'Bath')"""
CARDS = """
CREATE TABLE patient (id int PRIMARY KEY, name text);
CREATE TABLE card (id int PRIMARY KEY REFERENCES patient ON UPDATE CASCADE, name text);
INSERT INTO patient VALUES (1, 'Ann'), (2, 'Bob');
INSERT INTO card SELECT * FROM patient;
ALTER TABLE patient ADD FOREIGN KEY (id) REFERENCES card ON UPDATE CASCADE DEFERRABLE"""
OWNERS = "SELECT made_for, name FROM dispensing d JOIN patient p ON p.id = d.patient"

# The tables, the change, and a query of each child's own label beside its parent's.
CASES = [
    (PATIENTS, f"UPDATE patient SET id = id + {SHIFT}", OWNERS),
    (PATIENTS, f"UPDATE patient SET id = {SUM} - id WHERE id < 3", OWNERS),
    (
        STAFF,
        f"UPDATE staff SET pharmacy = {SUM} - pharmacy",
        "SELECT s.town, m.town FROM staff s JOIN staff m ON (m.pharmacy, m.id) = (s.pharmacy, s.manager)",
    ),
    (
        CARDS,
        f"UPDATE patient SET id = {SUM} - id",
        "SELECT c.name, p.name FROM card c JOIN patient p USING (id)",
    ),
]


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        db.execute("SET statement_timeout = '5s'")
        for tables, change, pairs in CASES:
            db.execute("DROP TABLE IF EXISTS dispensing, rx, patient, staff, card")
            db.execute(tables)
            try:
                db.execute(change)
            except psycopg.errors.QueryCanceled:
                wrong.append(
                    f"{change}: expected it to end, with two rows in each table, got the timeout"
                )
            except psycopg.Error as error:
                if (error.sqlstate or "")[:2] not in ("23", "27", "0A"):
                    raise
            if strays := [
                f"{own}'s row is under {parent}"
                for own, parent in db.execute(pairs)
                if own != parent
            ]:
                wrong.append(
                    f"{change}: expected each row to keep its parent, got {', '.join(strays)}"
                )
        return wrong


run(check)
