"""P170: PostgreSQL restores a dump, with only the differences that the manual lists.

CREATE TABLE ... AS collects a CHAR(2) column with array_agg. The dump goes to PostgreSQL, and to `import`.
Expected: both have the row {NY,CA}.
Got: the column is dumped as `character[]`, which means character(1)[]. PostgreSQL refuses the rows
as too long, and `import` refuses the type. PostgreSQL itself writes `bpchar[]`.
CONTROL=1 collects a TEXT column.
"""

import os
import subprocess

import psycopg
from loading import load
from rig import Cluster, run
from servers import postgres

TYPE = "text" if os.environ.get("CONTROL") == "1" else "char(2)"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, Cluster() as second, postgres() as url, c.connect() as db:
        db.execute(f"CREATE TABLE shops (state {TYPE}); INSERT INTO shops VALUES ('NY'), ('CA')")
        db.execute("CREATE TABLE summary AS SELECT array_agg(state) AS states FROM shops")
        dump = subprocess.check_output(["pg_dump", c.url], text=True)
        done = subprocess.run(
            ["psql", "-Xq", url], input=dump, capture_output=True, text=True, check=True
        )
        with psycopg.connect(url) as copy:
            rows = copy.execute("SELECT states FROM summary").fetchall()
        if rows != [(["NY", "CA"],)]:
            wrong.append(f"PostgreSQL has {rows}: {done.stderr!r:.80}")
        if (done := load(second, dump)).returncode:
            wrong.append(f"import: {done.stderr!r:.100}")
    return wrong


run(check)
