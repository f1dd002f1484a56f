"""A shop's view, which leaves out other shops by a join to staff, gets YD002 for another shop's old incident.

Expected: with a start, ann's row. With none, YD002 whether or not that incident exists. CONTROL=1 leaves it out.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.DatabaseError as error:
        return error.sqlstate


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
        [(new,), _] = db.execute("UPDATE rx SET n = n + 10 RETURNING _position")
        db.execute(f"""CREATE TABLE incident (patient text PRIMARY KEY, rx int, at bigint, shop text);
            INSERT INTO incident VALUES ('ann', 1, {new}, 'a'); CREATE TABLE staff (shop text); INSERT INTO staff VALUES ('a')""")
        if not CONTROL:
            db.execute(f"INSERT INTO incident VALUES ('bob', 2, {old}, 'b')")
        join = "incident i JOIN history('rx'@) ON id = rx"
        views = {
            "filtered": f"SELECT patient, shop, max(n) FILTER (WHERE _position = at) n FROM {join} GROUP BY 1, 2",
            "summed": f"SELECT patient, shop, sum(CASE WHEN _position = at THEN n END) n FROM {join} GROUP BY 1, 2",
            "nested": f"SELECT patient, shop, (SELECT max(n) FROM {join} AND _position = at WHERE i.patient = o.patient) n FROM incident o",
        }
        expected: dict[str, object] = {}
        for view, sql in views.items():
            for name, start in [(view, f", {horizon}"), (f"bare_{view}", "")]:
                db.execute(f"""CREATE VIEW {name} AS {sql.replace("@", start)};
                    CREATE VIEW own_{name} AS SELECT patient, n FROM {name} JOIN staff USING (shop); GRANT SELECT ON own_{name} TO reader""")
                expected[f"own_{name}"] = [("ann", 21)] if start else "YD002"
        db.execute(f"CALL daybook.advance_horizon({horizon})")
        with c.connect(user="reader", password="pw") as reader:
            return [
                f"{view}: expected {rows}, got {got}"
                for view, rows in expected.items()
                if (got := ask(reader, f"SELECT * FROM {view} WHERE patient = 'ann'")) != rows
            ]


run(check)
