"""An IN among the columns of a subquery, a view, a UNION or a DISTINCT gives false for an expired version.

A view's window also leaves out a record that has wholly expired.
Expected: YD002, and then the retained answer by its hint. CONTROL=1 sets no horizon.
"""

from expiry import check_expiry
from rig import Cluster, run

KNOWN = "at IN (SELECT _position FROM history('rx')) AS known FROM incident"
QUESTIONS = [
    f"SELECT known FROM (SELECT {KNOWN}) s",
    f"SELECT (SELECT {KNOWN})",
    f"SELECT DISTINCT {KNOWN}",
    f"SELECT {KNOWN} UNION ALL SELECT true",
    "SELECT known FROM checked",
    "SELECT n FROM windowed",
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        [(old,), _] = db.execute("INSERT INTO rx VALUES (1, 1), (2, 1) RETURNING _position")
        db.execute("DELETE FROM rx WHERE id = 2")
        [(horizon,)] = db.execute("UPDATE rx SET n = 2 RETURNING _position")
        db.execute(f"""CREATE TABLE incident (at bigint PRIMARY KEY); INSERT INTO incident VALUES ({old});
            CREATE VIEW checked AS SELECT {KNOWN};
            CREATE VIEW windowed AS SELECT max(n) FILTER (WHERE _position = at) OVER () AS n
                FROM incident JOIN history('rx') ON id = 2""")
        return check_expiry(db, QUESTIONS, horizon)


run(check)
