"""`daybook import` loads the very same file a second time, without `--again`.

Steps: load a file of 3 rows into a table without a key. Then widen a column, or rename one's letter case, or add
`--part-rows 2`, as the message for a part that is too large advises. Run the import again. Last, stop a load in parts,
and run it again with another `--encoding`.
Expected: "After a whole load: writes nothing, and says so. This holds for the same role, however much later", and
"With the options changed, if it has several parts: refused". So no row is there twice.
Got: "loaded 3 rows" each time, and every row is there twice.
"""

from rig import Cluster, daybook, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        file = c.scratch / "fills.csv"
        file.write_text("patient,quantity\nZoë,30\nBo,60\nCy,90\n")
        cases: list[tuple[str, list[str], str, list[str]]] = [
            ("widened", [], "ALTER TABLE widened ALTER quantity TYPE BIGINT", []),
            ("renamed", [], 'ALTER TABLE renamed RENAME quantity TO "Quantity"', []),
            ("smaller_parts", [], "SELECT 1", ["--part-rows", "2"]),
            (
                "encoding",
                ["--part-rows", "2", "--encoding", "windows-1252"],
                "SELECT 1",
                ["--part-rows", "2"],
            ),
        ]
        for table, first, between, second in cases:
            check_ = ", CONSTRAINT few CHECK (quantity < 90)" if table == "encoding" else ""
            db.execute(f"CREATE TABLE {table} (patient TEXT, quantity INT{check_})".encode())
            daybook("import", "--url", c.url, "--table", table, *first, file)
            db.execute(f"ALTER TABLE {table} DROP CONSTRAINT IF EXISTS few; {between}".encode())
            done = daybook("import", "--url", c.url, "--table", table, *second, file)
            copies = db.execute(
                f"SELECT count(*) FROM {table} WHERE patient = 'Bo'".encode()
            ).fetchall()[0][0]
            if copies != 1:
                wrong.append(
                    f"{table}: a row is there {copies} times; exit {done.returncode}, {done.stdout!r}"
                )
    return wrong


run(check)
