"""`import` exits with 0 having stored another value than the file's, or having left rows out.

Expected: the value meant, or a refusal. CONTROL=1 uses the plain spelling of each.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
#: A type, a field, its plain spelling, options, and the values that are right.
VALUES = [
    ("date", "24-Jan-31", "2024-01-31", ["--years-from", 1950], ["2024-01-31"]),
    ("real", "16777217", "16777216", [], ["16777216"] if CONTROL else []),
    ("float8", "9007199254740993", "9007199254740992", [], ["9007199254740992"] if CONTROL else []),
    ("interval", "1h30 ago", "1h30m ago", [], ["-01:30:00"]),
    ("interval", "0.0000004 seconds", "0.000004 seconds", [], ["0.000004 seconds"]),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:

        def load(table: str, text: str, *options: object) -> bool:
            (c.scratch / "f.csv").write_text(text)
            done = daybook(
                "import", "--url", c.url, "--table", table, *options, c.scratch / "f.csv"
            )
            assert not (CONTROL and done.returncode), done.stderr
            return done.returncode == 0

        for n, (kind, field, plain, options, right) in enumerate(VALUES):
            db.execute(f"CREATE TABLE t{n} (id int, v {kind})")
            if load(f"t{n}", f"id,v\n1,{plain if CONTROL else field}\n", *options):
                test = " OR ".join([f"v = '{it}'::{kind}" for it in right] + ["false"])
                [(got, is_right)] = db.execute(f"SELECT v::text, {test} FROM t{n}")
                wrong += [f"{kind}: {field} was stored as {got}"] * (not is_right)
        lines = ["Main Street, Springfield", "12, High Street"]
        text = "".join(f'"{it}"\n' if CONTROL else f"{it}\n" for it in ["address", *lines])
        if load("address", text, "--create"):
            rows = db.execute("SELECT * FROM address").fetchall()
            wrong += [f"two addresses became {rows}"] * (len(rows) != 2)
        db.execute("CREATE TABLE sorted (name text, city text)")
        text = (
            "name,city\nAdams,York\nOwen,Leeds\n"
            if CONTROL
            else "Adams,York\n,\nname,city\nOwen,Leeds\n"
        )
        if load("sorted", text):
            rows = db.execute("SELECT * FROM sorted").fetchall()
            wrong += [f"the row above the header is lost: {rows}"] * (len(rows) != 2)
    return wrong


run(check)
