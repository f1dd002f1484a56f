"""diff() of a table whose primary key came by ALTER TABLE blames the wrong entry, and can lose a delete.

Steps, 1: one role changes a row's key from 2 to 3, and another later corrects row 3. Row 1 is deleted, restored and
deleted again. Do this to a table with a declared key, and to one whose key was added before any of it.
Expected: the same diff from both. "The hidden columns describe the key's last change up to b" (docs/sql.md).
Got: with the added key, the delete of 2 has the position, actor and reason of the later correction of 3, and the
delete of 1 has those of the first delete.

Steps, 2: in a table with no key, delete one row and insert an unrelated one, and take the diff. Later add a column,
fill it, and make it the primary key. Take the diff of the same two positions again.
Expected: the delete and the insert, as before, or a refusal.
Got: one update, which never happened. The deleted row is in no row of the answer. Both had NULL for the later key,
and so were paired.
"""

import psycopg
from rig import Cluster, run

STEPS = [
    ("clerk", "first delete", "DELETE FROM {} WHERE id = 1"),
    ("clerk", "restore", "INSERT INTO {} VALUES (1, 10)"),
    ("pharmacist", "second delete", "DELETE FROM {} WHERE id = 1"),
    ("clerk", "renumber", "UPDATE {} SET id = 3 WHERE id = 2"),
    ("pharmacist", "correct", "UPDATE {} SET quantity = 7 WHERE id = 3"),
]


def position(db: psycopg.Connection) -> int:
    return db.execute("SELECT position FROM daybook.applied").fetchall()[0][0]


def blame(cluster: Cluster, db: psycopg.Connection) -> list[str]:
    db.execute("CREATE TABLE declared (id int PRIMARY KEY, quantity int)")
    db.execute("CREATE TABLE added (id int, quantity int)")
    db.execute("ALTER TABLE added ADD PRIMARY KEY (id)")
    for role in ("clerk", "pharmacist"):
        db.execute(f"CREATE ROLE {role} LOGIN PASSWORD 'a long password of {role}'")
        db.execute(f"GRANT ALL ON declared, added TO {role}")
    diffs = []
    for table in ("declared", "added"):
        db.execute(f"INSERT INTO {table} VALUES (1, 10), (2, 20)")
        start = position(db)
        for role, reason, sql in STEPS:
            with cluster.connect(user=role, password=f"a long password of {role}") as writer:
                writer.execute(f"SET daybook.reason = '{reason}'")
                writer.execute(sql.format(table))
        diffs.append(
            db.execute(
                f"SELECT id, _op, _actor, _reason FROM diff('{table}', {start}, {position(db)})"
            ).fetchall()
        )
    return [
        f"expected {wanted}, got {got}" for wanted, got in zip(*diffs, strict=True) if got != wanted
    ]


def lost_delete(db: psycopg.Connection) -> list[str]:
    db.execute("CREATE TABLE notes (note text)")
    db.execute("INSERT INTO notes VALUES ('allergic to penicillin')")
    start = position(db)
    db.execute("DELETE FROM notes")
    db.execute("INSERT INTO notes VALUES ('moved house')")
    question = f"SELECT note, _op FROM diff('notes', {start}, {position(db)}) ORDER BY note"
    wanted = db.execute(question).fetchall()
    db.execute("ALTER TABLE notes ADD COLUMN id int")
    db.execute("UPDATE notes SET id = 1")
    db.execute("ALTER TABLE notes ADD PRIMARY KEY (id)")
    try:
        got = db.execute(question).fetchall()
    except psycopg.errors.ObjectNotInPrerequisiteState:
        return []
    return [] if got == wanted else [f"a diff from before the key: expected {wanted}, got {got}"]


def check() -> list[str]:
    with Cluster() as cluster, cluster.connect() as db:
        return lost_delete(db) + blame(cluster, db)


run(check)
