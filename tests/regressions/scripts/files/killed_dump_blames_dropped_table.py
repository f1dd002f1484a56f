"""A table that a file filled is dropped. A dump makes it anew, and is killed just after its schema.
A client adds a row. Expected: the dump goes on once with `--append` alone. CONTROL=1 leaves out the file.
"""

import os
import subprocess

from loading import appends_once, copy, dump, load
from rig import DAYBOOK, Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n int)")
        assert CONTROL or load(c, "n\n1\n2\n3\n", "--table", "t").returncode == 0
        db.execute("DROP TABLE t")
        rows = [str(n) for n in range(300_000)]  # So that the first table takes a while.
        text = dump(
            "CREATE TABLE public.a (\n n int\n);\nCREATE TABLE public.t (\n n int\n);\n"
            + copy("a (n)", rows)
            + copy("t (n)", ["1", "2", "3"])
        )
        path = c.scratch / "d.sql"
        path.write_text(text)
        with subprocess.Popen([DAYBOOK, "import", "--url", c.url, path]) as first:
            made = "SELECT 1 FROM pg_class WHERE relname = 'a'"
            wait_for("the schema", lambda: db.execute(made).fetchall())
            first.kill()
        db.execute("INSERT INTO t VALUES (999)")
        wrong = appends_once(c, "rest", {"t": 3}, text)
        [counts] = db.execute("SELECT count(*), count(DISTINCT n) FROM a")
    return wrong + [f"table a has {counts} rows and distinct rows"] * (counts != (len(rows),) * 2)


run(check)
