"""A load that 0.4.0 stopped must not go on with other values than it began with.

Steps: 0.4.0 loads two rows of a file that is now read otherwise, and stops at a broken constraint. The constraint is dropped,
and this build runs the same command.
Expected: a refusal that adds no row. With the option that gives 0.4.0's reading, each row once, as 0.4.0 would have read it.
CONTROL=1 gives that option at once.
"""

import os

from rig import Cluster, daybook, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
#: The header, a row, the type of `v`, options, those that give 0.4.0's reading, and its value of `v`.
CASES: list[tuple[str, str, str, list[str], list[str], str | None]] = [
    ("n,v,w", '{},"NA",x', "TEXT", ["--null", "NA"], ["--quotes", "all"], None),
    ('"n","v","w"', '{},"",', "TEXT", [], ["--quotes", "all"], None),
    ("n,v,w", '{},5" pad,x', "TEXT", [], ["--quotes", "outer"], '5" pad'),
    ("n,v,w", '{},2.500,"70,75"', "NUMERIC", ["--create"], ["--decimal", "comma"], "2500"),
    ("n,v,w", "{},12,50,", "TEXT", [], ["--trailing-separators", "1"], "12"),
    ("n|v|w", "{}|a|b||", "TEXT", [], ["--trailing-separators", "2"], "a"),
]


def loading(c: Cluster, n: int) -> list[object]:
    words = ["import", "--url", c.url, "--table", f"t{n}", "--part-rows", "2"]
    return [*words, *CASES[n][3], c.scratch / f"{n}.csv"]


def make(c: Cluster) -> None:
    for n, (header, row, ty, *_) in enumerate(CASES):
        c.connect().execute(
            f"CREATE TABLE t{n} (n INT CONSTRAINT low CHECK (n < 3), v {ty}, w {ty})"
        )
        lines = [header, *(row.format(it) for it in range(1, 7)), ""]
        (c.scratch / f"{n}.csv").write_text("\n".join(lines))
        daybook(*loading(c, n))


def check() -> list[str]:
    wrong: list[str] = []
    with Stored("0.4.0", make) as c, c.connect() as db:
        for n, (_, row, _, _, as_before, value) in enumerate(CASES):
            load = loading(c, n)
            db.execute(f"ALTER TABLE t{n} DROP CONSTRAINT low")
            query = f"SELECT n, v::text FROM t{n} ORDER BY n"
            begun = db.execute(query).fetchall()
            assert begun == [(1, value), (2, value)], begun
            if not CONTROL:
                said, rows = daybook(*load), db.execute(query).fetchall()
                if said.returncode == 0 or rows != begun:
                    wrong.append(f"{row}: expected a refusal, got {rows}")
            said, rows = daybook(*load, *as_before), db.execute(query).fetchall()
            if said.returncode or rows != [(it, value) for it in range(1, 7)]:
                wrong.append(f"{row} with {as_before}: got {rows} after {said.stderr!r}")
    return wrong


run(check)
