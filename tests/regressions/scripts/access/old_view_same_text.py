"""A view that 0.3.0 stored is narrowed by the same text after the upgrade, and its reader still gets the hidden row AS OF.

Expected: 42501 for that view, and the past of one that only gained a column. CONTROL=1 replaces neither.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
VIEWS = """CREATE OR REPLACE VIEW narrowed AS SELECT id FROM labs NATURAL JOIN released;
    CREATE OR REPLACE VIEW widened AS SELECT * FROM labs WHERE id > 1"""


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute(f"""CREATE TABLE labs (id int PRIMARY KEY); CREATE TABLE released (id int);
            INSERT INTO labs VALUES (1), (2); INSERT INTO released VALUES (2); {VIEWS};
            CREATE ROLE reader LOGIN PASSWORD 'pw'; GRANT SELECT ON narrowed, widened TO reader""")
        then = db.info.parameter_status("daybook.position")
    return then


def check() -> list[str]:
    with Stored("0.3.0", make) as c:
        then = c.made
        with c.connect() as db:
            db.execute("ALTER TABLE labs ADD site int; ALTER TABLE released ADD site int")
            for _ in range(0 if CONTROL else 2):
                db.execute(VIEWS)
        got: list[object] = []
        with c.connect(user="reader", password="pw") as reader:
            for view in ["narrowed", "widened"]:
                try:
                    got.append(
                        reader.execute(f"SELECT id FROM {view} AS OF POSITION {then}").fetchall()
                    )
                except psycopg.Error as error:
                    got.append(error.sqlstate)
        expected = [[(2,)] if CONTROL else "42501", [(2,)]]
        return [f"expected {expected}, got {got}"] * (got != expected)


run(check)
