"""`import` hashes a value by its place in the file or dump, not by its column of the table.

  gap, moved: a file is loaded, then a dump of the same rows. Expected: refused (P23)
  other:      a file of debits is loaded, then one of credits. Expected: loaded once, with `--append`
CONTROL=1 gives every file and dump all the table's columns, in its order. CASE picks some.
"""

import os

from loading import appends_once
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
HEAD, TAIL = "--\n-- PostgreSQL database dump\n", "-- PostgreSQL database dump complete\n"
ROWS = range(1, 201)


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:

        def load(text: str, *flags: str) -> int:
            file = c.scratch / "rows"
            file.write_text(text)
            done = daybook("import", "--url", c.url, *flags, file)
            print(done.stderr.strip())
            return done.returncode

        def csv(table: str, header: str, row: str) -> int:
            text = "".join(row.format(n=n) + "\n" for n in ROWS)
            return load(f"{header}\n{text}", "--table", table)

        def dump(table: str, columns: str, row: str) -> int:
            rows = "".join(row.format(n=n) + "\n" for n in ROWS)
            return load(f"{HEAD}COPY public.{table} ({columns}) FROM stdin;\n{rows}\\.\n{TAIL}")

        for case in os.environ.get("CASE", "gap moved other").split():
            if case == "other":
                db.execute("CREATE TABLE other (n int, debit numeric, credit numeric)")
                files = [("n,debit", "{n},{n}.50"), ("n,credit", "{n},{n}.50")]
                if CONTROL:
                    files = [("n,debit,credit", it) for it in ("{n},{n}.50,", "{n},,{n}.50")]
                assert csv(case, *files[0]) == 0
                header, row = files[1]
                text = header + "\n" + "".join(row.format(n=n) + "\n" for n in range(51, 251))
                wrong += appends_once(c, "credits", {case: 200}, text, "--table", case)
                continue
            db.execute(f"CREATE TABLE {case} (n int, note text, drug text)")
            if case == "gap" and not CONTROL:
                assert csv(case, "n,drug", "{n},drug {n}") == 0
            else:
                assert csv(case, "n,note,drug", "{n},,drug {n}") == 0
            if case == "moved" and not CONTROL:
                code = dump(case, "n, drug, note", "{n}\tdrug {n}\t\\N")
            else:
                code = dump(case, "n, note, drug", "{n}\t\\N\tdrug {n}")
            [(count,)] = db.execute(f"SELECT count(*) FROM {case}")
            if count != len(ROWS):
                wrong.append(f"{case}: exit {code}, and {count} rows for {len(ROWS)}")
    return wrong


run(check)
