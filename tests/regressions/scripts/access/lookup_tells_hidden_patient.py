"""A view that picks its rows by a staff table still tells its reader of a hidden patient, by YD002. CONTROL=1 sets no horizon."""

import psycopg
from expiry import check_expiry
from rig import Cluster, run

LOOKUP = """incident i, LATERAL (SELECT n FROM history('rx') h WHERE h.id = i.rx AND h._position <= i.at
    ORDER BY _position DESC LIMIT 1) x"""
VIEWS = {
    "joined": f"SELECT patient, n FROM {LOOKUP}, staff f WHERE f.shop = i.shop AND who = current_user",
    "tested": f"""SELECT patient, n FROM {LOOKUP}
        WHERE EXISTS (SELECT 1 FROM staff f WHERE f.shop = i.shop AND who = current_user)""",
}


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 1), (2, 2)"
        )
        old = position(db)
        db.execute("UPDATE rx SET n = n + 10")
        horizon = position(db)
        db.execute("UPDATE rx SET n = n + 10")
        db.execute(f"""CREATE TABLE incident (rx int, at bigint, patient text PRIMARY KEY, shop text);
            INSERT INTO incident VALUES (1, {position(db)}, 'ann', 'a'), (2, {old}, 'bob', 'b');
            CREATE TABLE staff (who text, shop text); INSERT INTO staff VALUES ('r', 'a');
            CREATE ROLE r LOGIN PASSWORD 'pw'""")
        for name, sql in VIEWS.items():
            db.execute(f"CREATE VIEW {name} AS {sql}; GRANT SELECT ON {name} TO r")
        questions = [
            f"SELECT * FROM {name} WHERE patient = '{it}'"
            for name in VIEWS
            for it in ("bob", "zed")
        ]
        r = c.connect(user="r", password="pw")
        return check_expiry(db, questions, horizon, [], r, in_pairs=True)


run(check)
