"""`import` loads rows a second time, with exit 0, from edited copies that files.md says it knows (P23).

  stopped: a load in parts stops at a bad line. That line is corrected, and the columns are saved in another order
  whole:   after a whole load, one middle row is corrected, and the columns are in another order
  grown:   a file of one row grows by a row
  rekeyed: the loaded rows' keys are updated, and the file grows by a row
CONTROL=1 keeps the columns' order, starts with two rows, and updates no key. CASE picks some.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = [(str(n), f"drug {n}") for n in range(10)]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:

        def load(table: str, rows, is_swapped: bool = False) -> int:
            file, step = c.scratch / "rx.csv", -1 if is_swapped and not CONTROL else 1
            file.write_text(
                "".join(",".join(row[::step]) + "\n" for row in [("id", "drug"), *rows])
            )
            parts = ["--part-rows", 2] * (table == "stopped")
            return daybook("import", "--url", c.url, "--table", table, *parts, file).returncode

        for case in os.environ.get("CASE", "stopped whole grown rekeyed").split():
            key = "PRIMARY KEY" * (case == "rekeyed")
            db.execute(f"CREATE TABLE {case} (id int {key}, drug text CHECK (drug <> 'bad'))")
            if case in ("stopped", "whole"):
                load(case, [*ROWS[:5], ("5", "bad" if case == "stopped" else "typo"), *ROWS[6:]])
                code = load(case, ROWS, is_swapped=True)
            else:
                load(case, ROWS[: 1 if case == "grown" and not CONTROL else 2])
                if case == "rekeyed" and not CONTROL:
                    db.execute("UPDATE rekeyed SET id = id + 100")
                code = load(case, ROWS[:3])
            [(count, distinct)] = db.execute(f"SELECT count(*), count(DISTINCT drug) FROM {case}")
            assert count > 0
            wrong += [f"{case}: exit {code}, and {count - distinct} rows are there twice"] * (
                count > distinct
            )
    return wrong


run(check)
