"""PostgreSQL refuses the dumped text of some grouped views over a column with any domain.

It asks for each view's text as pg_dump does, and gives it to PostgreSQL.
Expected: it takes them, as it did before the change. Got: 42P10 and 42803.

CONTROL=1 uses the base types in place of the domains.
"""

import os

import psycopg
from rig import Cluster, run
from servers import postgres

TYPES = ("INT", "TEXT") if os.environ.get("CONTROL") == "1" else ("ident", "code")
SETUP = """CREATE DOMAIN ident AS INT; CREATE DOMAIN code AS TEXT;
           CREATE TABLE t (id {} PRIMARY KEY, drug {}, note TEXT)""".format(*TYPES)
VIEWS = [
    "SELECT DISTINCT drug AS k, count(*) FROM t GROUP BY k ORDER BY drug",
    "SELECT DISTINCT t.drug, count(*) FROM t GROUP BY 1 ORDER BY t.drug",
    "SELECT DISTINCT ON (t.drug) t.drug, note, count(*) FROM t GROUP BY 1, 2 ORDER BY 1, 3 DESC",
    "SELECT id, drug, note FROM t GROUP BY (id, drug)",
]


def check() -> list[str]:
    wrong = []
    with (
        Cluster() as c,
        c.connect() as db,
        postgres() as url,
        psycopg.connect(url, autocommit=True) as pg,
    ):
        db.execute(SETUP)
        pg.execute(SETUP)
        for n, sql in enumerate(VIEWS):
            pg.execute(sql)
            db.execute(f"CREATE VIEW v{n} AS {sql}")
        db.execute("SET synchronize_seqscans TO off")
        for n in range(len(VIEWS)):
            [(text,)] = db.execute(f"SELECT pg_get_viewdef('v{n}'::regclass)")
            try:
                pg.execute(f"CREATE VIEW v{n} AS {text}")
            except psycopg.Error as error:
                wrong.append(f"expected a view, got {error.sqlstate} for{text}")
    return wrong


run(check)
