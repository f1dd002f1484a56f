"""A plain report of numeric results fails on a text result that a join leaves out, once there are a million of those.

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
INSERT INTO test SELECT g, g % 10 = 0 FROM generate_series(0, 99) g;
INSERT INTO site VALUES (1, 'north');
CREATE VIEW located AS SELECT r.*, s.name FROM result r JOIN site s ON s.id = r.site;
CREATE VIEW measured AS SELECT l.* FROM test t JOIN located l ON t.id = l.test WHERE is_numeric;
"""
REPORTS = [
    "SELECT count(*) FROM test t JOIN located l ON t.id = l.test WHERE is_numeric AND value::numeric > 5",
    # Here the view hides that row.
    "SELECT count(*) FROM measured m JOIN site s ON s.id = m.site WHERE value::numeric > 5",
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(SETUP)
        for first in range(0, ROWS, 100_000):
            db.execute(
                "INSERT INTO result SELECT g, g % 100, 1, CASE g % 10 WHEN 0 THEN '7.5' ELSE 'positive' END"
                f" FROM generate_series({first}, {first + 99_999}) g"
            )
        wrong = []
        for report in REPORTS:
            try:
                assert db.execute(report).fetchall() == [(ROWS // 10,)]
            except psycopg.DataError as error:
                wrong.append(f"{report}: {error}")
        return wrong


run(check)
