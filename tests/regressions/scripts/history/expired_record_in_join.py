"""Two of three ways to ask history() about an expired span still give no rows, and not YD002.

Steps: change a record at position p, delete it, and move the horizon past both. Ask for the change at p by a join on key and
position, by a range between another table's columns, and from outside a materialized query.
Expected: YD002, and then the retained answer by its hint.
Got: for the first and the last, no rows and no error, where before the horizon moved each gave the change. CONTROL=1 sets no horizon.
"""

from expiry import check_expiry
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
        return check_expiry(db, questions, horizon, [(300,)])


run(check)
