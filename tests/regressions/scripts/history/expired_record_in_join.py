"""Two of three ways to ask history() about an expired span still give no rows, and not YD002.

Steps: change a record at position p, delete it, and move the horizon past both. Ask for the change at p by a join on key and
position, by a range between another table's columns, and from outside a materialized query.
Expected: YD002.
Got: for the first and the last, no rows and no error, where before the horizon moved each gave the change.
"""

import psycopg
from rig import Cluster, run

QUESTIONS = [
    "SELECT n FROM incident i JOIN history('rx') h ON h.id = i.rx AND h._position = i.at",
    "SELECT n FROM incident i JOIN history('rx') h ON h._position BETWEEN i.at AND i.at",
    "WITH h AS MATERIALIZED (SELECT * FROM history('rx')) SELECT (SELECT n FROM h WHERE _position = {p}) FROM h LIMIT 1",
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 30)")
        [(p,)] = db.execute("UPDATE rx SET n = 300 RETURNING _position")
        db.execute("DELETE FROM rx")
        db.execute(
            f"CREATE TABLE incident (rx int, at bigint); INSERT INTO incident VALUES (1, {p})"
        )
        [(horizon,)] = db.execute("INSERT INTO rx VALUES (2, 5) RETURNING _position")
        questions = [question.format(p=p) for question in QUESTIONS]
        assert all(db.execute(question).fetchall() == [(300,)] for question in questions)
        db.execute("CALL daybook.advance_horizon(%s)", [horizon])
        wrong = []
        for question in questions:
            try:
                wrong.append(f"{question}: expected YD002, got {db.execute(question).fetchall()}")
            except psycopg.DatabaseError as error:
                assert error.sqlstate == "YD002", error
        return wrong


run(check)
