"""YD002 tells a view's reader the values of a row that the view never showed. CONTROL=1 sets no horizon."""

import psycopg
from expiry import check_expiry
from rig import Cluster, run


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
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
            CREATE VIEW shop_a AS SELECT patient, n FROM incident i
                JOIN history('rx') h ON h.id = i.rx AND h._position = i.at WHERE shop = 'a';
            GRANT SELECT ON shop_a TO r""")
        assert r.execute("SELECT patient FROM shop_a").fetchall() == [("ann",)]
        questions = [f"SELECT * FROM shop_a WHERE patient = '{it}'" for it in ("bob", "zed")]
        return check_expiry(db, questions, horizon, [], r, in_pairs=True)


run(check)
