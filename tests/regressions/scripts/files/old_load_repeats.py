"""After the upgrade, the very same file that 0.3.0 loaded loads again once a column is widened, and so does a re-sorted copy.

Expected: six rows, or an error. Got: twelve, with exit 0. CONTROL=1 does the first load after the upgrade.
"""

import os

from rig import Cluster, daybook, run
from stored import THIS_BUILD, Stored

ROWS = [f"{n},drug {n}" for n in range(6)]
CONTROL = os.environ.get("CONTROL") == "1"


def load(c: Cluster, table: str, rows: list[str]):
    (c.scratch / "rx.csv").write_text("\n".join(["id,drug", *rows, ""]))
    return daybook("import", "--url", c.url, "--table", table, c.scratch / "rx.csv")


def make(c: Cluster) -> None:
    for table in "widened", "resorted":
        c.connect().execute(f"CREATE TABLE {table} (id int, drug text)")
        load(c, table, ROWS).check_returncode()


def check() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.3.0", make) as c:
        db = c.connect()
        db.execute("ALTER TABLE widened ALTER id TYPE bigint")
        load(c, "widened", ROWS)
        load(c, "resorted", ROWS[::-1])
        counts = {
            it: db.execute(f"SELECT count(*) FROM {it}").fetchone()[0]
            for it in ("widened", "resorted")
        }
        return [f"{table}: 6 rows became {count}" for table, count in counts.items() if count != 6]


run(check)
