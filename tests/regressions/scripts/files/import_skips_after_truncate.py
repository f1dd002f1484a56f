"""After a table was emptied, `daybook import` says that a file is "already loaded", loads nothing, and exits with 0.

The manual: "After the table was emptied: Loads; a file of several parts needs --again".
1. Load north.csv and south.csv, empty the table, and load both again. Expected: 4 rows. Got: 2, since the table is no
   longer empty when south.csv comes.
2. The same with one file, as a role that may only insert. Expected: 2 rows. Got: none.
3. A load in parts stops. The table is emptied, and one row is typed in. The corrected file is loaded.
   Expected: all of its 6 rows, or a refusal. Got: only the last 2, with exit 0.
"""

from rig import Cluster, daybook, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:

        def load(
            table: str, keys: list[int], *options: object, url: str = c.url
        ) -> tuple[int, str]:
            file = c.scratch / "stock.csv"
            file.write_text("id,drug\n" + "".join(f"{key},warfarin\n" for key in keys))
            done = daybook("import", "--url", url, "--table", table, *options, file)
            return done.returncode, done.stdout

        def expect(table: str, rows: int, outcome: tuple[int, str]) -> None:
            got = db.execute(f"SELECT count(*) FROM {table}".encode()).fetchall()[0][0]
            if outcome[0] == 0 and got != rows:
                wrong.append(f"{table}: expected {rows} rows, got {got}; exit 0, {outcome[1]!r}")

        for table in ("two_files", "insert_only", "in_parts"):
            db.execute(
                f"CREATE TABLE {table} (id INT PRIMARY KEY CHECK (id > 0), drug TEXT)".encode()
            )

        load("two_files", [1, 2])
        assert load("two_files", [3, 4], "--append", "south")[0] == 0
        db.execute("TRUNCATE two_files")
        load("two_files", [1, 2])
        for flags in ([], ["--append", "south"], ["--append", "south-2"]):
            expect("two_files", 4, load("two_files", [3, 4], *flags))
        again = load("two_files", [3, 4], "--append", "south-2", "--again", "2")
        assert again[0] == 0
        expect("two_files", 4, again)

        db.execute("CREATE ROLE loader LOGIN PASSWORD 'pw'; GRANT INSERT ON insert_only TO loader")
        url = "postgresql://loader:pw@" + c.url.split("@", 1)[1]
        assert load("insert_only", [1, 2], url=url)[0] == 0
        db.execute("TRUNCATE insert_only")
        expect("insert_only", 2, load("insert_only", [1, 2], url=url))

        load("in_parts", [1, 2, 3, 4, -5, 6], "--part-rows", 2)
        db.execute("TRUNCATE in_parts")
        db.execute("INSERT INTO in_parts VALUES (100, 'typed in')")
        expect("in_parts", 7, load("in_parts", [1, 2, 3, 4, 5, 6], "--part-rows", 2))
    return wrong


run(check)
