"""Daybook's own dump of an unusual sequence goes to `daybook import`. Expected: it loads.

  named: a view has a `regclass` constant that names a serial column's sequence
  large: a sequence starts beyond the type of the column that it numbers
CONTROL=1 names the table, and starts lower.
"""

import os
import subprocess

from rig import Cluster, daybook, run

NAME, START = ("t", 5) if os.environ.get("CONTROL") == "1" else ("t_id_seq", 5_000_000_000)
CASES = {
    "named": f"CREATE TABLE t (id serial); CREATE VIEW v AS SELECT '{NAME}'::regclass::text AS it",
    "large": f"CREATE SEQUENCE s START {START}; CREATE TABLE t (id int DEFAULT nextval('s'))",
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, Cluster() as second, c.connect() as db:
        for case, sql in CASES.items():
            file = c.scratch / f"{case}.sql"
            db.execute(f"CREATE SCHEMA {case}; SET search_path = {case}; {sql}")
            subprocess.run(["pg_dump", "-n", case, "-f", file, c.url], check=True, timeout=60)
            done = daybook("import", "--url", second.url, file)
            if done.returncode:
                wrong.append(f"{case}: expected a load, got {done.stderr!r:.200}")
    return wrong


run(check)
