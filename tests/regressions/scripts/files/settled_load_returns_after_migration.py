"""A load stops, its corrected file goes into a new table that takes the name, and other files load.
Later the table is migrated by copying. Expected: a new file loads, as it did. CONTROL=1 has no stop.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def load(c: Cluster, text: str, *flags: object) -> int:
    file = c.scratch / "rows"
    file.write_text(text)
    done = daybook("import", "--url", c.url, *flags, file)
    print(done.stderr.strip())
    return done.returncode


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:

        def csv(table: str, *rows: int) -> int:
            text = "n\n" + "".join(f"{n}\n" for n in rows)
            return load(c, text, "--table", table, "--part-rows", 2)

        swap = "DROP TABLE t; ALTER TABLE fresh RENAME TO t"
        db.execute("CREATE TABLE t (n int CHECK (n > 0)); CREATE TABLE fresh (n int)")
        assert CONTROL or csv("t", 1, 2, 3, 4, -5) == 1
        assert csv("fresh", 1, 2, 3, 4, 5) == 0
        db.execute(swap)
        assert csv("t", 60, 61) == 0
        db.execute(f"CREATE TABLE fresh (n bigint); INSERT INTO fresh SELECT * FROM t; {swap}")
        code = csv("t", 70, 71)
    return ["a new file is refused for a load that was settled two tables ago"] if code else []


run(check)
