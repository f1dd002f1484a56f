"""`import` takes an edited copy for a new file, and exits with 0 having loaded its rows again (P23).

  half:    after a whole load, every other row is edited, and the first
  stopped: a load in parts stops, and then every row is corrected
CONTROL=1 edits one row in ten of the first, and only the bad row of the second. CASE picks some.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:

        def load(table: str, drugs: list[str]) -> int:
            file = c.scratch / "rx.csv"
            file.write_text("n,drug\n" + "".join(f"{n},{it}\n" for n, it in enumerate(drugs)))
            parts = ["--part-rows", 10] * (table == "stopped")
            return daybook("import", "--url", c.url, "--table", table, *parts, file).returncode

        for case in os.environ.get("CASE", "half stopped").split():
            db.execute(f"CREATE TABLE {case} (n int, drug text CHECK (drug <> 'bad'))")
            drugs = [f"drug {n}" for n in range(30 if case == "half" else 100)]
            if case == "half":
                assert load(case, drugs) == 0
                step = 10 if CONTROL else 2
                drugs = [
                    it.upper() if n % step == 1 or n == 0 else it for n, it in enumerate(drugs)
                ]
            else:
                assert load(case, [*drugs[:30], "bad", *drugs[31:]]) == 1
                drugs = drugs if CONTROL else [it.upper() for it in drugs]
            code = load(case, drugs)
            [(count, distinct)] = db.execute(f"SELECT count(*), count(DISTINCT n) FROM {case}")
            if count > distinct:
                wrong.append(f"{case}: exit {code}, and {count - distinct} rows are there twice")
    return wrong


run(check)
