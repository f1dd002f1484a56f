"""`daybook import` loads a row that has one field too many, if its last column is empty. Its values move one column along.

Steps: the header and 200 rows have the same number of fields, and most leave the last one empty. One more row has a bare
separator in a value: a quantity of 1,200, a name with ", Jr", or a bar after a backslash.
Expected: a refusal that names the line. docs/files.md: "A short or long row ... Refused". COPY gives 22P04.
Got: exit 0 and no note. The quantity is 1 and the copay 200. The drug is "Jr" and the prescriber "morphine".
CONTROL=1 fills that row's last column.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
LAST = "5" if CONTROL else ""
PEOPLE = "rx INT PRIMARY KEY, patient TEXT, drug TEXT, prescriber TEXT, note TEXT"
CASES = [
    (
        "rx INT PRIMARY KEY, quantity NUMERIC, copay NUMERIC",
        "rx,quantity,copay",
        "{},30,",
        "999,1,200,",
    ),
    (PEOPLE, "rx,patient,drug,prescriber,note", "{},p1,aspirin,d1,", "999,p2, Jr,morphine,d2,"),
    (PEOPLE, "rx|patient|drug|prescriber|note", "{}|p1|aspirin|d1|", r"999|p2|day\|night|d2|"),
]


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        for n, (columns, header, usual, long) in enumerate(CASES):
            db.execute(f"CREATE TABLE t{n} ({columns})")
            rows = [usual.format(rx) for rx in range(200)]
            file = c.scratch / f"{n}.csv"
            file.write_text("\n".join([header, *rows[:100], long + LAST, *rows[100:], ""]))
            done = daybook("import", "--config", c.config, "--table", f"t{n}", file)
            got = db.execute(f"SELECT * FROM t{n} WHERE rx = 999").fetchall()
            if got or done.returncode == 0:
                wrong.append(f"{long!r} under {header!r}: expected a refusal, got {got}")
            else:
                assert "line 102" in done.stderr, done.stderr
                assert not db.execute(f"SELECT * FROM t{n}").fetchall(), "a refused file left rows"
        return wrong


run(check)
