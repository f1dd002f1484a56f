"""`daybook import` guesses a file's layout wrongly, loads other rows than the file has, and exits with 0.

1. `daybook export` writes a table of 3 rows whose notes have several lines, each with a `;` or a `|`, as HL7 messages do.
   The file is plain RFC 4180. Import it with `--create`, and into a table of the same columns.
   Expected: the 3 rows. "A CSV export imports into a table of the same columns as the same rows."
   Got: the mark inside the quotes is taken for the separator. `--create` loads 8 garbled rows, and the other is refused.
2. A file was sorted together with its header, which is now line 4 of 6. The rows above it have every field.
   Expected: all 5 rows, or a refusal. Only "a title, export details or group names" may be passed over.
   Got: 2 rows. A note on standard error says "passed over what is above it", without a count.
"""

from rig import Cluster, daybook, run

NOTES = {
    "hl7": "MSH|pharmacy|ward\rPID|1001|Adams\rRXE|5|warfarin",
    "pairs": "drug;warfarin\ndose;5\nroute;oral",
}
SORTED = (
    "Adams,30,2024-01-01\nBaker,60,2024-01-02\nClark,90,2024-01-03\n"
    "patient,quantity,filled\nRossi,10,2024-01-04\nSmith,20,2024-01-05\n"
)


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        file = c.scratch / "rows.csv"

        def rows(table: str) -> list[tuple[object, ...]]:
            return db.execute(f"SELECT * FROM {table}".encode()).fetchall()

        for name, note in NOTES.items():
            db.execute(
                f"CREATE TABLE {name} (id INT, note TEXT); CREATE TABLE {name}_copy (id INT, note TEXT)".encode()
            )
            db.execute(
                f"INSERT INTO {name} SELECT n, %s FROM generate_series(1, 3) n".encode(), [note]
            )
            daybook("export", "--url", c.url, "--table", name, "--output", file).check_returncode()
            done = daybook("import", "--url", c.url, "--table", f"{name}_new", "--create", file)
            if done.returncode == 0 and (got := rows(f"{name}_new")) != rows(name):
                wrong.append(
                    f"{name}, --create: expected 3 rows, got {len(got)} such as {got[0]}, and exit 0"
                )
            done = daybook("import", "--url", c.url, "--table", f"{name}_copy", file)
            if rows(f"{name}_copy") != rows(name):
                wrong.append(
                    f"{name}: an export did not import into the same columns: {done.stderr!r}"
                )

        db.execute("CREATE TABLE sorted (patient TEXT, quantity INT, filled DATE)")
        file.write_text(SORTED)
        if (
            daybook("import", "--url", c.url, "--table", "sorted", file).returncode == 0
            and len(rows("sorted")) != 5
        ):
            wrong.append(
                f"sorted: expected 5 rows or a refusal, got {len(rows('sorted'))} and exit 0"
            )
    return wrong


run(check)
