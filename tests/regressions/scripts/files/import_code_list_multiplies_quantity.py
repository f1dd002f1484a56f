"""One list of codes in a file makes `daybook import --create` multiply every quantity by 1,000.

Steps: 100 claims have quantities with three decimal places, as Part D files do: 30.000 and 2.500. Another column has
reject codes, and one row has two of them: "70,75". No column has an amount such as 12.50.
Expected: quantities of 30 and 2.5, or a refusal that loads nothing, and those quantities once the options say how to read it.
Got: exit 0, with 30000 and 2500, even with --type quantity=numeric(10,3). The list becomes the number 70.75.
The only sign is the note "numbers have a decimal comma".
CONTROL=1 gives that row one code.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = [
    (",", '"70,75"', []),
    ("|", "70,75", []),
    (",", '"70,75"', ["--type", "quantity=numeric(10,3)"]),
]


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        for n, (separator, codes, options) in enumerate(CASES):
            rows = [
                ("rx", "quantity", "reject_codes"),
                *((str(rx), "30.000", "70") for rx in range(99)),
            ]
            rows.append(("99", "2.500", "75" if CONTROL else codes))
            file = c.scratch / f"{n}.csv"
            file.write_text("".join(separator.join(row) + "\n" for row in rows))
            load = ("import", "--config", c.config, "--table", f"t{n}", "--create", *options, file)
            done = daybook(*load)
            if done.returncode:
                assert "--decimal" in done.stderr or "--type" in done.stderr, done.stderr
                assert not db.execute(
                    "SELECT 1 FROM pg_tables WHERE tablename = %s", [f"t{n}"]
                ).fetchall()
                daybook(
                    *load, "--decimal", "point", "--type", "reject_codes=text"
                ).check_returncode()
            got = [
                float(q) for (q,) in db.execute(f"SELECT DISTINCT quantity FROM t{n} ORDER BY 1")
            ]
            if got != [2.5, 30]:
                wrong.append(
                    f"separator {separator!r} {options}: expected [2.5, 30] or a refusal, got {got}"
                )
        return wrong


run(check)
