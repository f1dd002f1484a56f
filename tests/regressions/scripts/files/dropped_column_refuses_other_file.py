"""A file of debits is loaded, an unused column before them is dropped, and a file of credits follows.
Expected: it loads, as it did, since no row is in both. CONTROL=1 keeps the column.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def load(c: Cluster, text: str, *flags: object) -> int:
    file = c.scratch / "rows"
    file.write_text(text)
    done = daybook("import", "--url", c.url, *flags, file)
    print(done.stderr.strip())
    return done.returncode


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n int, old text, debit int, credit int)")
        debits = "n,debit\n" + "".join(f"{n},{n + 5}\n" for n in range(100))
        assert load(c, debits, "--table", "t") == 0
        if not CONTROL:
            db.execute("ALTER TABLE t DROP COLUMN old")
        credits = "n,credit\n" + "".join(f"{n},{n + 5}\n" for n in range(20, 120))
        code = load(c, credits, "--table", "t")
    return ["a file that shares no row with any other is refused"] if code else []


run(check)
