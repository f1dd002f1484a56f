"""`import` loads a file's rows a second time, and exits with 0, if its first and last rows were both edited.

Steps: import ten rows into a table with no key, correct the first and the last, and import again.
Expected: ten rows, or an error. Got: twenty. CONTROL=1 corrects only the first.
"""

import os

from rig import Cluster, daybook, run

ROWS = [f"{n},drug {n}" for n in range(10)]
EDITED = ["0,warfarin", *ROWS[1:-1], ROWS[-1] if os.environ.get("CONTROL") == "1" else "9,insulin"]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for table, part_rows in ("whole", 100), ("parts", 3):
            db.execute(f"CREATE TABLE {table} (id int, drug text)")
            file = c.scratch / "rx.csv"
            for rows in ROWS, EDITED:
                file.write_text("\n".join(["id,drug", *rows, ""]))
                done = daybook(
                    "import", "--url", c.url, "--table", table, "--part-rows", part_rows, file
                )
                assert rows is EDITED or done.returncode == 0, done.stderr
            [(count,)] = db.execute(f"SELECT count(*) FROM {table}")
            wrong += [f"{table}: 10 rows became {count}"] * (count != 10)
    return wrong


run(check)
