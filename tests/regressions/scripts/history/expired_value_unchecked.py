"""Another table's expired position gives no rows, and not YD002, in a second use of a shared query.

Steps: change a record at a position, delete it, and move the horizon past both. CONTROL=1 sets no horizon.
"""

from expiry import check_expiry
from rig import Cluster, run

QUESTIONS = [
    "WITH h AS MATERIALIZED (SELECT * FROM history('rx')) SELECT DISTINCT b.n FROM h a, h b, incident WHERE b._position = at",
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
        return check_expiry(db, QUESTIONS, horizon, [(300,)])


run(check)
