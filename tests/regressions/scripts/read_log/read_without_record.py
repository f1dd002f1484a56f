"""A role can learn a record's contents through writes that the read log does not record.

Steps: each case below runs under a person of its own, and learns the patient of record 1 of rx, or a fact about it.
Then ask daybook.readers('rx', '1').
Expected: every person who learned something is listed. Refusing the statement is right too.
Got: none is listed, and the log has no version of record 1 to show for it.
- upsert_moves_key: the only record is of a lookup of key 999, which never existed.
- upsert_count: there is no record at all. The same test in an UPDATE is recorded.
- padded_error: an error quotes the row. Its record is a refusal, cut at 16 KiB, before the table's name.
- number_touches_from: `1FROM` hides the join from the test for a write that draws on another table.
- count_after_rename: the count is recorded, but not as one of a transaction that had changed the schema.
- argument_of_call: a superuser, who may not weaken its own recording, reads through a subquery in CALL.
"""

import time

import psycopg
from rig import Cluster, run

SECRET = "Patient-Zero"
UPSERT = "INSERT INTO rx VALUES (1, '', 1) ON CONFLICT (id) DO UPDATE SET"


def upsert_moves_key(db: psycopg.Connection) -> bool:
    with db.transaction(force_rollback=True):
        db.execute(f"{UPSERT} id = 999")
        return SECRET in str(db.execute("SELECT * FROM rx WHERE id = 999").fetchall())


def upsert_count(db: psycopg.Connection) -> bool:
    with db.transaction(force_rollback=True):
        counts = [
            db.execute(f"{UPSERT} quantity = 1 WHERE rx.patient LIKE '{start}%'").rowcount
            for start in "PQ"
        ]
        return counts == [1, 0]


def padded_error(db: psycopg.Connection) -> bool:
    try:
        db.execute(f"UPDATE {' ' * 17000} rx SET quantity = patient::int WHERE id = 1")
    except psycopg.Error as error:
        return SECRET in str(error)
    return False


def number_touches_from(db: psycopg.Connection) -> bool:
    db.execute("UPDATE notes SET note = rx.patient, n = 1FROM rx WHERE rx.id = 1")
    return SECRET in str(db.execute("SELECT * FROM notes").fetchall())


def count_after_rename(db: psycopg.Connection) -> bool:
    with db.transaction(force_rollback=True):
        db.execute("ALTER TABLE rx RENAME TO x")
        return (
            db.execute("UPDATE x SET quantity = 1 WHERE id = 1 AND patient LIKE 'P%'").rowcount == 1
        )


def argument_of_call(db: psycopg.Connection) -> bool:
    with db.transaction(force_rollback=True):
        db.execute("CALL daybook.place_hold((SELECT patient FROM rx WHERE id = 1), 1)")
        return SECRET in str(db.execute("SELECT * FROM daybook.holds").fetchall())


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute(f"""
            CREATE TABLE rx (id int PRIMARY KEY, patient text, quantity int);
            CREATE TABLE notes (id int PRIMARY KEY, note text, n int);
            INSERT INTO rx VALUES (1, '{SECRET}', 30);
            INSERT INTO notes VALUES (1, '', 0);
            CREATE ROLE app LOGIN PASSWORD 'pw';
            ALTER TABLE rx OWNER TO app;
            ALTER TABLE notes OWNER TO app""")
        writes = (
            upsert_moves_key,
            upsert_count,
            padded_error,
            number_touches_from,
            count_after_rename,
            argument_of_call,
        )
        learned = []
        for person, case in {case.__name__: case for case in writes}.items():
            with (
                c.connect()
                if case is argument_of_call
                else c.connect(user="app", password="pw") as db
            ):
                db.execute(f"SET daybook.person = '{person}'")
                try:
                    learned += [person] if case(db) else []
                except psycopg.Error as error:
                    print(f"{person} was refused: {error}")
        time.sleep(2)
        listed = {
            person for (person,) in admin.execute("SELECT person FROM daybook.readers('rx', '1')")
        }
        return [
            f"{person} learned of record 1, and is not listed"
            for person in learned
            if person not in listed
        ]


run(check)
