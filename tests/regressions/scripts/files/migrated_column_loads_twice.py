"""A load stops and says "Run the same command again to go on: no row is loaded twice". After a migration by copying
that retypes or renames one column, that very command loads the first rows again, with exit 0 (P23).

Expected: each row once, or a refusal. Got: 130 rows of 100. CONTROL=1 only widens an integer in the copy.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
COPIES = {"retyped": "n int, day timestamp", "renamed": 'n int, "Day" date'}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        file = c.scratch / "rx.csv"
        file.write_text("n,day\n" + "".join(f"{n},2024-01-31\n" for n in range(100)))
        for table, columns in COPIES.items():
            db.execute(f"CREATE TABLE {table} (n int CHECK (n <> 30), day date)")
            command = ["import", "--url", c.url, "--table", table, "--part-rows", 10, file]
            assert "no row is loaded twice" in daybook(*command).stderr
            db.execute(
                f"""BEGIN; CREATE TABLE next ({"n bigint, day date" if CONTROL else columns});
                INSERT INTO next SELECT * FROM {table}; DROP TABLE {table};
                ALTER TABLE next RENAME TO {table}; COMMIT"""
            )
            code = daybook(*command).returncode
            [(count, distinct)] = db.execute(f"SELECT count(*), count(DISTINCT n) FROM {table}")
            if count > distinct:
                wrong.append(f"{table}: exit {code}, and {count - distinct} rows are there twice")
    return wrong


run(check)
