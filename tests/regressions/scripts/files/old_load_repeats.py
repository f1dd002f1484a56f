"""After the upgrade, the very same file that 0.3.0 loaded loads again once a column is widened, and so does a re-sorted copy.

Needs $DAYBOOK_THIRD. Expected: six rows, or an error. Got: twelve, with exit 0. CONTROL=1 does the first load after the upgrade.
"""

import os

import rig
from rig import Cluster, daybook, run

ROWS = [f"{n},drug {n}" for n in range(6)]
CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    new, rig.DAYBOOK = rig.DAYBOOK, os.environ["DAYBOOK_THIRD"]
    with Cluster() as c:

        def load(table: str, rows: list[str]):
            (c.scratch / "rx.csv").write_text("\n".join(["id,drug", *rows, ""]))
            return daybook("import", "--url", c.url, "--table", table, c.scratch / "rx.csv")

        def load_both() -> None:
            for table in "widened", "resorted":
                c.connect().execute(f"CREATE TABLE {table} (id int, drug text)")
                load(table, ROWS).check_returncode()

        if not CONTROL:
            load_both()
        c.stop("proj1", "log1")
        rig.DAYBOOK = new
        c.start(*c.ports)
        c.settle()
        if CONTROL:
            load_both()
        db = c.connect()
        db.execute("ALTER TABLE widened ALTER id TYPE bigint")
        load("widened", ROWS)
        load("resorted", ROWS[::-1])
        counts = {
            it: db.execute(f"SELECT count(*) FROM {it}").fetchone()[0]
            for it in ("widened", "resorted")
        }
        return [f"{table}: 6 rows became {count}" for table, count in counts.items() if count != 6]


run(check)
