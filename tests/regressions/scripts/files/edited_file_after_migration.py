"""A load stops at a bad row. The table is replaced by a copy with one column retyped, and the row is corrected in the file.

Expected: each row once, or a refusal (P23). Got: 130 rows of 100, with exit 0. CONTROL=1 keeps the column's type.
"""

import os

from rig import Cluster, daybook, run

TYPE = "date" if os.environ.get("CONTROL") == "1" else "timestamp"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        file = c.scratch / "rx.csv"
        file.write_text("n,day\n" + "".join(f"{n},2024-01-31\n" for n in range(100)))
        db.execute("CREATE TABLE rx (n int CHECK (n <> 30), day date)")
        command = ["import", "--url", c.url, "--table", "rx", "--part-rows", 10, file]
        assert daybook(*command).returncode
        db.execute(f"""BEGIN; CREATE TABLE next (n int, day {TYPE}); INSERT INTO next SELECT * FROM rx;
            DROP TABLE rx; ALTER TABLE next RENAME TO rx; COMMIT""")
        file.write_text(file.read_text().replace("\n30,", "\n300,"))
        code = daybook(*command).returncode
        [(count, distinct)] = db.execute("SELECT count(*), count(DISTINCT n) FROM rx")
        return [f"exit {code}, and {count - distinct} rows are there twice"] * (count > distinct)


run(check)
