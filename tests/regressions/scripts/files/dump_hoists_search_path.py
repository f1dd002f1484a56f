"""files.md: a plain dump loads, or loads nothing (P205). P206: what cannot be honoured is refused.

Up to 10.2, pg_dump wrote bare names, with `SET search_path` before each schema's part.
Such a dump of rows only, written here by hand, fills north.stock and then south.orders.
Both schemas have both tables.
Expected: the rows are where psql puts them, or a refusal.
Got: exit 0, and north's rows are in south.stock. Every SET is run first, so the last one wins.
CONTROL=1 loads the same file with psql.
"""

import os
import subprocess

from loading import dump, load
from rig import Cluster, run

DUMP = dump("""SET client_encoding = 'UTF8';
SET search_path = north, pg_catalog;
COPY stock (id) FROM stdin;
1
\\.
SET search_path = south, pg_catalog;
COPY orders (id) FROM stdin;
2
\\.
""")
WANTED = {"north.stock": [(1,)], "north.orders": [], "south.stock": [], "south.orders": [(2,)]}


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE SCHEMA north; CREATE SCHEMA south")
        for table in WANTED:
            db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
        if os.environ.get("CONTROL") == "1":
            code = subprocess.run(
                ["psql", "-Xq", c.url], input=DUMP, text=True, check=True
            ).returncode
        else:
            code = load(c, DUMP).returncode
        got = {table: db.execute(f"SELECT * FROM {table}").fetchall() for table in WANTED}
        if any(got.values()) if code else got != WANTED:
            return [f"expected {WANTED} or a refusal, got exit {code} and {got}"]
    return []


run(check)
