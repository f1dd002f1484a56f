"""0.3.0 stops in a dump of data whose table has a serial key that the dump lacks. The rest is added
by SQL. After the upgrade the dump is run again. Expected: refused, as it was (P23).
CONTROL=1 leaves out the key.
"""

import os

import rig
from rig import Cluster, run
from stored import Stored

KEY = "" if os.environ.get("CONTROL") == "1" else ", id serial PRIMARY KEY"


def load(c: Cluster, rows: str) -> int:
    file = c.scratch / "d.sql"
    file.write_text(
        "--\n-- PostgreSQL database dump\n"
        f"COPY public.t (n) FROM stdin;\n{rows}\\.\n-- PostgreSQL database dump complete\n"
    )
    return rig.daybook("import", "--config", c.config, "--part-rows", 2, file).returncode


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute(f"CREATE TABLE t (n int CHECK (n > 0){KEY})")
        assert load(c, "1\n2\n-3\n4\n") == 1
        db.execute("INSERT INTO t (n) VALUES (3), (4)")


def check() -> list[str]:
    with Stored("0.3.0", make) as c:
        code = load(c, "1\n2\n3\n4\n")
        with c.connect() as db:
            found = [n for (n,) in db.execute("SELECT n FROM t ORDER BY n")]
    return [] if found == [1, 2, 3, 4] else [f"exit {code}, and the table has {found}"]


run(check)
