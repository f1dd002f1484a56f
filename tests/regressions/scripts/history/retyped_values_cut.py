"""Two allowed changes of type spoil old values, which are converted as they are read.

Steps, 1: an int column holds 123456789 and 987654321. Change it to text, correct the first to '12345', delete the
second, and change the column to varchar(5).
Expected: "earlier versions keep their length" (docs/schema.md): history() has 123456789, and diff() the correction.
Got: history() says that the row always held '12345', and that the other was inserted as '98765'. diff() leaves the
correction out. The old ints are converted by an explicit cast to the column's newest type, which cuts them.

Steps, 2: a date column has a mistyped year, 2027000. Change the column to timestamp, which ends in the year 294276.
Expected: the change is refused, as in PostgreSQL, or the table can still be read.
Got: it succeeds. Then every read of that column, and every UPDATE or DELETE of that row, fails with 22008. If the
date had been corrected before the change, history() fails for good.

Steps, 3: after a column has become a shorter varchar, put an old version back with INSERT ... SELECT FROM history().
Expected: 22001, as for the same value from anywhere else.
Got: the varchar(3) column holds ten characters.
"""

import psycopg
from rig import Cluster, run


def position(db: psycopg.Connection) -> int:
    return db.execute("SELECT position FROM daybook.applied").fetchall()[0][0]


def cut(db: psycopg.Connection) -> list[str]:
    db.execute("CREATE TABLE patient (id int PRIMARY KEY, zip int)")
    db.execute("INSERT INTO patient VALUES (1, 123456789), (2, 987654321)")
    start = position(db)
    db.execute("ALTER TABLE patient ALTER zip TYPE text")
    db.execute("UPDATE patient SET zip = '12345' WHERE id = 1")
    db.execute("DELETE FROM patient WHERE id = 2")
    questions = [
        "SELECT id, zip, _op FROM history('patient')",
        f"SELECT * FROM diff('patient', {start}, {{end}})",
    ]
    before = [db.execute(it.format(end=position(db))).fetchall() for it in questions]
    try:
        db.execute("ALTER TABLE patient ALTER zip TYPE varchar(5)")
    except psycopg.errors.FeatureNotSupported:
        return []
    after = [db.execute(it.format(end=position(db))).fetchall() for it in questions]
    return [
        f"{it}: expected {old}, got {new}"
        for it, old, new in zip(questions, before, after)
        if old != new
    ]


def out_of_range(db: psycopg.Connection) -> list[str]:
    wrong = []
    for table, is_corrected in [("live", False), ("corrected", True)]:
        db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, filled date)")
        try:
            db.execute(f"INSERT INTO {table} VALUES (1, '2027-01-05'), (2, '2027000-01-05')")
            if is_corrected:
                db.execute(f"UPDATE {table} SET filled = '2027-01-05' WHERE id = 2")
            db.execute(f"ALTER TABLE {table} ALTER filled TYPE timestamp")
        except psycopg.DatabaseError:
            continue
        for sql in [
            f"SELECT filled::text FROM {table}",
            f"SELECT filled::text FROM history('{table}')",
            f"UPDATE {table} SET filled = '2027-01-05' WHERE id = 2",
            f"DELETE FROM {table} WHERE id = 2",
        ]:
            try:
                db.execute(sql)
            except psycopg.DatabaseError as error:
                wrong.append(
                    f"{sql}: expected it to work after the change was accepted, got {error.sqlstate}"
                )
    return wrong


def too_long(db: psycopg.Connection) -> list[str]:
    db.execute("CREATE TABLE drug (id int PRIMARY KEY, code varchar(10))")
    db.execute("INSERT INTO drug VALUES (1, 'abcdefghij')")
    db.execute("DELETE FROM drug")
    db.execute("ALTER TABLE drug ALTER code TYPE varchar(3)")
    try:
        db.execute("INSERT INTO drug SELECT id, code FROM history('drug') WHERE _op = 'delete'")
    except psycopg.errors.StringDataRightTruncation:
        return []
    return [
        f"a varchar(3) column: expected 22001, got the rows {db.execute('SELECT * FROM drug').fetchall()}"
    ]


def check() -> list[str]:
    with Cluster() as cluster, cluster.connect() as db:
        return cut(db) + out_of_range(db) + too_long(db)


run(check)
