"""Questions about an expired version get other rows, and not YD002: two lookups of one record, a window, a column's IN.

Expected: YD002, and then the retained answer by its hint. CONTROL=1 sets no horizon.
"""

from expiry import check_expiry
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, n int); CREATE ROLE reader LOGIN PASSWORD 'pw'"
        )
        [(old,), *_] = db.execute(
            "INSERT INTO rx VALUES (1, 1), (2, 2), (3, 3) RETURNING _position"
        )
        db.execute("DELETE FROM rx WHERE id = 3")
        [(horizon,), _] = db.execute("UPDATE rx SET n = n + 10 RETURNING _position")
        db.execute("UPDATE rx SET n = n + 10 RETURNING _position")
        db.execute(f"""CREATE TABLE incident (patient text PRIMARY KEY, rx int, at bigint, until bigint);
            INSERT INTO incident VALUES ('bob', 2, {old}, {old}), ('cy', 3, {old}, {old})""")
        bob = "FROM incident JOIN history('rx') ON id = rx WHERE patient = 'bob'"
        questions = [
            (
                "SELECT a.n, b.n FROM incident JOIN history('rx') a ON a.id = rx AND a._position = at"
                " JOIN history('rx') b ON b.id = rx AND b._position = until WHERE patient = 'cy'"
            ),
            f"SELECT DISTINCT max(n) FILTER (WHERE _position = at) OVER (PARTITION BY patient) {bob}",
            f"SELECT DISTINCT max(CASE WHEN _position = at THEN n END) OVER (PARTITION BY patient) {bob}",
            f"SELECT DISTINCT max(CASE WHEN _position = {old} THEN n END) OVER (PARTITION BY id) FROM history('rx') WHERE id = 2",
            "SELECT at IN (SELECT _position FROM history('rx')) FROM incident WHERE patient = 'bob'",
        ]
        return check_expiry(db, questions, horizon)


run(check)
