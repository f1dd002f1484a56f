"""A plain report on a view of numeric results fails on a text result that the view leaves out, once there are a million of those.

CONTROL=1 has 900,000.
"""

import os

import psycopg
from rig import Cluster, run

ROWS = 1_000_000 if os.environ.get("CONTROL") == "1" else 1_200_000
SETUP = """
CREATE TABLE test (id int PRIMARY KEY, is_numeric bool);
CREATE TABLE site (id int PRIMARY KEY, name text);
CREATE TABLE result (id int PRIMARY KEY, test int, site int, value text);
INSERT INTO test SELECT g, g = 0 FROM generate_series(0, 9) g;
INSERT INTO site VALUES (1, 'north');
CREATE VIEW located AS SELECT r.*, s.name FROM result r JOIN site s ON s.id = r.site;
CREATE VIEW measured AS SELECT l.* FROM located l JOIN test t ON t.id = l.test WHERE is_numeric;
"""
REPORT = "SELECT count(*) FROM measured m JOIN site s ON s.id = m.site WHERE value::numeric > 5"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(SETUP)
        for first in range(0, ROWS, 100_000):
            db.execute(
                "INSERT INTO result SELECT g, g % 10, 1, CASE g % 10 WHEN 0 THEN '7.5' ELSE 'positive' END"
                f" FROM generate_series({first}, {first + 99_999}) g"
            )
        try:
            [(count,)] = db.execute(REPORT)
        except psycopg.DataError as error:
            return [f"the report failed: {error}"]
        return [] if count == ROWS // 10 else [f"it counted {count}"]


run(check)
