"""`daybook import` stores another value than the file has, and exits with 0.

The rules of docs/files.md for numbers, dates and times are skipped for the column types that 0.3.0 added. Each case loads
one value into a column of an existing table. Expected: the value as the options say, or a refusal.
Got: with `--decimal comma`, 1.250 is 1250 in a NUMERIC column and 1.25 in a DOUBLE PRECISION one. `--dates dmy` and
`--time-zone` are ignored inside arrays. A TIME loses an offset, a date or digits. A blank CHAR(n) becomes NULL, also in
a file that `export` wrote. And 24-01-31, with the year first, becomes 24 January 2031.
"""

from rig import Cluster, daybook, run

# The type, the field, the options, and the right value. None: only a refusal is right.
CASES: list[tuple[str, str, list[str], str | None]] = [
    ("NUMERIC", "1.250", ["--decimal", "comma"], "1250"),
    ("DOUBLE PRECISION", "1.250", ["--decimal", "comma"], "1250"),
    ("REAL", "1.250", ["--decimal", "comma"], "1250"),
    ("DOUBLE PRECISION", "1.250", [], None),
    ("DOUBLE PRECISION", "007", [], None),
    ("DATE[]", "{01/02/2024}", ["--dates", "dmy"], "{2024-02-01}"),
    ("DATE[]", "{01/02/2024}", [], None),
    (
        "TIMESTAMPTZ[]",
        "{2024-01-31 14:05}",
        ["--time-zone", "Europe/Paris"],
        '{"2024-01-31 13:05:00+00"}',
    ),
    ("TIME", "14:05-05:00", [], None),
    ("TIME", "2024-01-31 14:05", [], None),
    ("TIME(0)", "14:05:00.7", [], None),
    ("CHAR(3)", '"   "', [], ""),
    ("DATE", "24-01-31", ["--years-from", "2000"], "2024-01-31"),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        file = c.scratch / "doses.csv"
        for number, (kind, field, options, right) in enumerate(CASES):
            db.execute(f"CREATE TABLE t{number} (id INT PRIMARY KEY, v {kind})".encode())
            file.write_text(f"id;v\n1;{field}\n")
            if (
                daybook(
                    "import", "--url", c.url, "--table", f"t{number}", *options, file
                ).returncode
                != 0
            ):
                continue
            got = db.execute(f"SELECT v::text FROM t{number}".encode()).fetchall()[0][0]
            if right is None or got != right:
                expected = "a refusal" if right is None else repr(right)
                wrong.append(f"{field} as {kind} with {options}: expected {expected}, got {got!r}")
    return wrong


run(check)
