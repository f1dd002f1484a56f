"""A query reads its own progress in pg_stat_activity, which must not count the rows that are hidden from it.

With an index, that count tells whether any hidden row starts with a guess, and so spells its value.
CONTROL=1 asks twice for a value that no row has.
"""

import os

from rig import Cluster, run

GUESSES = ["none", "nada" if os.environ.get("CONTROL") else "meth"]
SETUP = """
    CREATE ROLE north LOGIN PASSWORD 'pw';
    CREATE TABLE rx (id int PRIMARY KEY, shop text, drug text); CREATE INDEX ON rx (drug);
    CREATE TABLE plain (id int PRIMARY KEY, shop text, drug text); CREATE INDEX ON plain (drug);
    INSERT INTO rx SELECT id, 'south', CASE WHEN id < 50 THEN 'methadone' ELSE id::text END
        FROM generate_series(1, 20000) id;
    INSERT INTO plain SELECT * FROM rx;
    CREATE VIEW own AS SELECT * FROM plain WHERE shop = 'north';
    CREATE VIEW whole AS SELECT * FROM plain;
    GRANT SELECT ON rx, own, whole TO north;
    ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON rx USING (shop = current_user)"""
PROBES = [
    "SELECT count(*) FROM rx WHERE drug LIKE 'GUESS%'",
    "SELECT count(*) FROM own WHERE drug LIKE 'GUESS%'",
    "SELECT daybook.receipt($$SELECT * FROM rx WHERE drug LIKE 'GUESS%'$$, '{}', NULL) IS NULL",
]
FIGURE = "(SELECT rows_processed FROM pg_stat_activity WHERE pid = pg_backend_pid())"


def check() -> list[str]:
    wrong = []
    with Cluster() as cluster, cluster.connect() as admin:
        admin.execute(SETUP)
        with cluster.connect(user="north", password="pw") as north:
            for probe in PROBES:
                queries = [f"SELECT ({probe.replace('GUESS', it)}), {FIGURE}" for it in GUESSES]
                miss, hit = (north.execute(it.encode()).fetchall() for it in queries)
                if miss != hit:
                    wrong.append(f"{probe}: expected one answer, got {miss} and {hit}")
            for db, source in [(north, "whole"), (admin, "own")]:
                sql = f"SELECT (SELECT max(shop) FROM {source}), {FIGURE}"
                [(_, rows)] = db.execute(sql.encode())
                if not rows:
                    wrong.append(f"{db.info.user} on {source}: expected a count, got {rows}")
    return wrong


run(check)
