"""A shop's view gets YD002 because of another shop's row, which the view leaves out by a column of the outer table.

The view gives a start that is retained. Expected: ann's row. CONTROL=1 leaves out the other shop's incident.
"""

import os

import psycopg
from rig import Cluster, run


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 1), (2, 2)"
        )
        old = position(db)
        db.execute("DELETE FROM rx WHERE id = 2")
        horizon = position(db)
        db.execute("UPDATE rx SET n = 21")
        db.execute(f"""CREATE TABLE incident (rx int, at bigint, patient text PRIMARY KEY, shop text);
            INSERT INTO incident VALUES (1, {position(db)}, 'ann', 'a');
            CREATE VIEW doses AS SELECT patient, shop, n FROM incident i, LATERAL (SELECT n FROM history('rx', {horizon}) h
                WHERE h.id = i.rx AND h._position <= i.at ORDER BY _position DESC LIMIT 1) x;
            CREATE VIEW shop_a AS SELECT patient, n FROM doses WHERE lower(shop) = 'a';
            CREATE ROLE r LOGIN PASSWORD 'pw'; GRANT SELECT ON shop_a TO r""")
        if os.environ.get("CONTROL") != "1":
            db.execute(f"INSERT INTO incident VALUES (2, {old}, 'bob', 'b')")
        db.execute(f"CALL daybook.advance_horizon({horizon})")
        try:
            got = c.connect(user="r", password="pw").execute("SELECT * FROM shop_a").fetchall()
        except psycopg.Error as error:
            got = error.sqlstate
        return [f"expected ann's row, got {got}"] * (got != [("ann", 21)])


run(check)
