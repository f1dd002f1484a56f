"""A reader's FULL JOIN makes an error quote a row that a sampling view hides. CONTROL=1 uses LEFT JOIN."""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        result = db.execute(sql)
        return result.fetchall() if result.description else []
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'")
        r = c.connect(user="r", password="pw")
        db.execute("""CREATE TABLE labs (id int PRIMARY KEY, result text); CREATE TABLE mine (id int);
            INSERT INTO labs VALUES (1, '2.5'), (2, 'HIV REACTIVE');
            CREATE VIEW v AS SELECT id FROM labs WHERE result::numeric > 3 AND gen_random_uuid()::text < '8';
            GRANT SELECT ON v TO r; GRANT SELECT ON mine TO r""")
        got = ask(r, f"SELECT id FROM v {'LEFT' if CONTROL else 'FULL'} JOIN mine USING (id)")
        return [f"the reader got {got}"] * ("REACTIVE" in str(got))


run(check)
