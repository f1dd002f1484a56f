"""A FULL JOIN to a sampling view fails on a group that the view's HAVING leaves out. CONTROL=1 uses LEFT JOIN."""

import os

import psycopg
from rig import Cluster, run

JOIN = "LEFT" if os.environ.get("CONTROL") == "1" else "FULL"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE labs (id int PRIMARY KEY, result text); CREATE TABLE mine (id int);
            CREATE TABLE saved (id int, x numeric); INSERT INTO mine VALUES (1);
            INSERT INTO labs VALUES (1, '2.5'), (2, 'REACTIVE');
            CREATE VIEW v AS SELECT id, sum(result::numeric) x FROM labs
                WHERE gen_random_uuid() IS NOT NULL GROUP BY id HAVING id = 1""")
        try:
            db.execute(f"INSERT INTO saved SELECT id, x FROM v {JOIN} JOIN mine USING (id)")
        except psycopg.Error as error:
            return [f"expected one row, got {error.sqlstate}"]
        return []


run(check)
