"""A view's column counts a patient's large doses, and is 0 for all. YD002 tells its reader who has a hidden incident.

Expected: the same outcome for bob, who has one, and zed, who has none. CONTROL=1 sets no horizon.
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
        db.execute(f"""CREATE TABLE person (name text PRIMARY KEY, at bigint);
            INSERT INTO person VALUES ('bob', {old}), ('zed', {old});
            CREATE TABLE incident (patient text, rx int); INSERT INTO incident VALUES ('bob', 2)""")
        version = "history('rx') h WHERE h.id = i.rx"
        columns = {
            "lateral": f"""SELECT count(*) FROM incident i, LATERAL (SELECT n FROM {version} AND _position <= p.at
                ORDER BY _position DESC LIMIT 1) x WHERE patient = name AND n > 100""",
            "constant": f"""SELECT count(*) FROM incident i
                WHERE patient = name AND (SELECT max(n) FROM {version} AND _position = {old}) > 100""",
            "argument": f"""SELECT count(*) FROM incident i WHERE patient = name
                AND (SELECT sum(CASE WHEN _position = p.at THEN n END) FROM {version}) > 100""",
        }
        for name, sql in columns.items():
            db.execute(
                f"CREATE VIEW by_{name} AS SELECT name, ({sql}) AS large FROM person p; GRANT SELECT ON by_{name} TO reader"
            )
        questions = [
            f"SELECT large FROM by_{name} WHERE name = '{it}'"
            for name in columns
            for it in ("bob", "zed")
        ]
        reader = c.connect(user="reader", password="pw")
        return check_expiry(db, questions, horizon, [(0,)], reader, in_pairs=True)


run(check)
