"""`import` of 50 new rows now scans a million rows of the table, and fails for good if the role's `statement_timeout` is less.

The timeout is set to a third of what that load takes with none, and to at least 100 ms.
CONTROL=1 puts the primary key in the file, which leaves the search out.
"""

import os
import time

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id serial PRIMARY KEY, drug text)")
        db.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT, INSERT ON rx TO clerk")
        for _ in range(20):
            db.execute("INSERT INTO rx (drug) SELECT 'drug ' || n FROM generate_series(1, 50000) n")
        url = f"postgresql://clerk:pw@127.0.0.1:{c.ports['proj1']}/daybook"

        def load(rows: range):
            file = c.scratch / "rx.csv"
            file.write_text("id,drug\n" + "".join(f"{-n},new {n}\n" for n in rows))
            return daybook(
                "import", "--url", url, "--table", "rx", *["--ignore", "id"] * (not CONTROL), file
            )

        start = time.monotonic()
        load(range(1, 51)).check_returncode()
        limit = max(100, int((time.monotonic() - start) * 333))
        db.execute(f"ALTER ROLE clerk SET statement_timeout = {limit}")
        done = load(range(51, 101))
        return [f"under {limit} ms: {done.stderr.strip()!r}"] * bool(done.returncode)


run(check)
