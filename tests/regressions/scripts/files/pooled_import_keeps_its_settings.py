"""A dump's opening settings hold for each of its transactions, and for nobody else's.

Steps: import a dump that opens with a path and a time zone, through a pool of one.
Expected: its row is in that schema and zone, and the pool's next client has the usual path.
Got: the next client has the dump's path, and so reads another table.
CONTROL=1 imports without the pool.
"""

import os

import pooler
import psycopg
from loading import dump
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, daybook, run

DUMP = dump("""SET search_path = north;
SET timezone = 'Asia/Tokyo';
INSERT INTO fills VALUES ('2024-01-01 09:00');
""")


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, pooler.pgbouncer(c, 1) as port:
        db.execute("CREATE SCHEMA north; CREATE TABLE north.fills (at timestamptz)")
        db.execute("CREATE TABLE fills (at timestamptz)")
        file, login = c.scratch / "dump.sql", conninfo_to_dict(c.url)
        file.write_text(DUMP)
        user, password, name = login["user"], login["password"], login["dbname"]
        url = f"postgres://{user}:{password}@127.0.0.1:{port}/{name}?sslmode=disable"
        done = daybook("import", "--url", c.url if os.environ.get("CONTROL") == "1" else url, file)
        assert done.returncode == 0, done.stderr
        saved = db.execute("SELECT at = '2024-01-01 00:00Z' FROM north.fills").fetchall()
        assert saved == [(True,)], saved
        with psycopg.connect(url) as other:
            rows = other.execute("SELECT * FROM fills").fetchall()
        return [f"the next client reads north's {rows}"] if rows else []


run(check)
