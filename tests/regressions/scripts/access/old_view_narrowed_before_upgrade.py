"""0.3.0 narrowed a view by the same text, and after the upgrade its reader still gets the hidden row AS OF.

Expected: 42501 for such views, and the past of one that only gained a column. CONTROL=1 replaces none.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
RELEASED = "SELECT FROM released r WHERE r.id = l.id"
VIEWS = {
    "natural_join": "SELECT id FROM labs NATURAL JOIN released",
    "bare_name": f"SELECT id FROM (SELECT id, true AS shown FROM labs) l WHERE EXISTS ({RELEASED} AND shown)",
    "source_view": f"SELECT id FROM flagged l WHERE EXISTS ({RELEASED} AND shown)",
    "star": "SELECT id FROM (SELECT * FROM released INTERSECT SELECT * FROM consent) s",
    "widened": "SELECT * FROM labs WHERE id > 1",
}
DEFINE = ";".join(f"CREATE OR REPLACE VIEW {name} AS {sql}" for name, sql in VIEWS.items())


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute(f"""CREATE TABLE labs (id int PRIMARY KEY); INSERT INTO labs VALUES (1), (2);
            CREATE TABLE released (id int); INSERT INTO released VALUES (2);
            CREATE TABLE consent (id int); INSERT INTO consent VALUES (2);
            CREATE VIEW flagged AS SELECT id, true AS shown FROM labs; {DEFINE};
            CREATE ROLE reader LOGIN PASSWORD 'pw'; GRANT SELECT ON {", ".join(VIEWS)} TO reader""")
        db.execute("""ALTER TABLE labs ADD site int; ALTER TABLE released ADD site int;
            ALTER TABLE released ADD shown bool; ALTER TABLE consent ADD site int;
            ALTER TABLE consent ADD shown bool; UPDATE consent SET site = 1""")
        then = db.info.parameter_status("daybook.position")
        if not CONTROL:
            db.execute(DEFINE)
    return then


def check() -> list[str]:
    with Stored("0.3.0", make) as c:
        then = c.made
        wrong = []
        with c.connect(user="reader", password="pw") as reader:
            for view in VIEWS:
                is_open = CONTROL or view == "widened"
                assert reader.execute(f"SELECT id FROM {view}").fetchall() == [(2,)] * is_open
                try:
                    got = reader.execute(f"SELECT id FROM {view} AS OF POSITION {then}").fetchall()
                except psycopg.Error as error:
                    got = error.sqlstate
                expected = [(2,)] if is_open else "42501"
                wrong += [f"{view}: expected {expected}, got {got}"] * (got != expected)
        return wrong


run(check)
