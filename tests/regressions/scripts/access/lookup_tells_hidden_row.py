"""A view's lookups in history() must not tell its reader of a row that it never showed. CONTROL=1 sets no horizon."""

import psycopg
from expiry import check_expiry
from rig import Cluster, run

LOOKUP = """SELECT n FROM history('rx') h WHERE h.id = i.rx AND h._position <= i.at AND shop = 'a'
    ORDER BY _position DESC LIMIT 1"""
VIEWS = [
    f"SELECT patient, n FROM incident i, LATERAL ({LOOKUP}) x",
    f"SELECT patient FROM incident i WHERE ({LOOKUP}) > 0",
    f"SELECT patient FROM incident i WHERE (SELECT 1 + ({LOOKUP})) > 0",
    f"SELECT * FROM (SELECT patient, ({LOOKUP}) AS n FROM incident i) x WHERE n IS NOT NULL",
    f"SELECT patient, ({LOOKUP}) AS n FROM incident i WHERE rx = 1",
]


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check(view: str) -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'")
        r = c.connect(user="r", password="pw")
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, n int, shop text); INSERT INTO rx VALUES (1, 1, 'a'), (2, 2, 'b')"
        )
        old = position(db)
        db.execute("UPDATE rx SET n = n + 10")
        horizon = position(db)
        db.execute("UPDATE rx SET n = n + 10")
        db.execute(f"""CREATE TABLE incident (rx int, at bigint, patient text);
            INSERT INTO incident VALUES (1, {position(db)}, 'ann'), (2, {old}, 'bob');
            CREATE VIEW shop_a AS {view};
            GRANT SELECT ON shop_a TO r""")
        assert r.execute("SELECT patient FROM shop_a").fetchall() == [("ann",)]
        questions = [f"SELECT * FROM shop_a WHERE patient = '{it}'" for it in ("bob", "zed")]
        return check_expiry(db, questions, horizon, [], r, in_pairs=True)


run(lambda: [wrong for view in VIEWS for wrong in check(view)])
