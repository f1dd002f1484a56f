"""A load stops and is settled. Then an unrelated file is imported. Expected: it loads, as it did.

  emptied: the table is emptied, and an earlier file is loaded into it again
  swapped: the corrected file goes into a new, empty table, which takes the name
CONTROL=1 leaves out the load that stops. CASE picks some.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:

        def load(table: str, rows: range) -> tuple[int, str]:
            file = c.scratch / "t.csv"
            file.write_text("n,drug\n" + "".join(f"{n},drug {n}\n" for n in rows))
            done = daybook("import", "--url", c.url, "--table", table, "--part-rows", 10, file)
            return done.returncode, done.stderr

        for case in os.environ.get("CASE", "emptied swapped").split():
            db.execute(f"CREATE TABLE {case} (n int CHECK (n <> 55), drug text)")
            assert load(case, range(1000, 1005))[0] == 0
            assert CONTROL or load(case, range(100))[0] == 1
            if case == "emptied":
                db.execute("TRUNCATE emptied")
                assert load(case, range(1000, 1005))[0] == 0
            else:
                db.execute("CREATE TABLE fresh (n int, drug text)")
                assert load("fresh", range(100))[0] == 0
                db.execute("DROP TABLE swapped; ALTER TABLE fresh RENAME TO swapped")
            code, said = load(case, range(2000, 2005))
            if code != 0:
                wrong.append(f"{case}: a new file is refused: {said[said.find('error') :][:80]}")
    return wrong


run(check)
