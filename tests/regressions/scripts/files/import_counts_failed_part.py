"""`daybook import` counts a part that failed at its commit as loaded, so its rows are never loaded. It exits with 0.

Steps: a table has a foreign key that is DEFERRABLE INITIALLY DEFERRED, as all of Django's are. Import rows, one of which
lacks its parent. The command fails, and says "Run the same command again to go on". Add the parent, and run it again.
Do this with a file of three parts, a file of one part into a table that has a row, and a dump of data alone.
Expected: every row.
Got: exit 0, with "loaded 2 rows, after 4 from an earlier run" or "all 2 rows were already loaded". The failed part's
rows are not there, and no later run loads them. The error at the commit was kept as the request id's outcome.
"""

from rig import Cluster, daybook, run

DUMP = (
    "--\n-- PostgreSQL database dump\n--\n\nCOPY public.dump (id, patient_id) FROM stdin;\n1\t1\n2\t4\n\\.\n\n"
    "--\n-- PostgreSQL database dump complete\n--\n\n"
)
CASES = [
    (
        "parts",
        2,
        "id,patient_id\n1,1\n2,1\n3,2\n4,1\n5,1\n6,1\n",
        ["--table", "parts", "--part-rows", "2"],
        6,
    ),
    ("single", 3, "id,patient_id\n1,1\n2,3\n", ["--table", "single"], 2),
    ("dump", 4, DUMP, [], 2),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE patient (id INT PRIMARY KEY); INSERT INTO patient VALUES (1)")
        for table, parent, text, options, rows in CASES:
            key = "REFERENCES patient DEFERRABLE INITIALLY DEFERRED"
            db.execute(f"CREATE TABLE {table} (id INT PRIMARY KEY, patient_id INT {key})".encode())
            db.execute(f"INSERT INTO {table} VALUES (0, 1)".encode())
            file = c.scratch / table
            file.write_text(text)
            command = ("import", "--url", c.url, "--append", table, *options, file)
            assert "foreign key" in daybook(*command).stderr
            db.execute("INSERT INTO patient VALUES (%s)", [parent])
            done = daybook(*command)
            got = [row[0] for row in db.execute(f"SELECT id FROM {table} WHERE id > 0".encode())]
            if done.returncode or len(got) != rows:
                wrong.append(
                    f"{table}: expected ids 1 to {rows}, got {got}; {done.stdout + done.stderr!r}"
                )
    return wrong


run(check)
