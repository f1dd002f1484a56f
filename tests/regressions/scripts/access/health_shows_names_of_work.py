"""`/health` needs no login, and shows the names that users gave to their work in parts.

Steps: works with short and long names stop at a bad row, and their table gets a primary key.
Expected: neither `/health` nor `status` has a name. The query that `status` and the manual give has
them all. Got: the names, in both.
"""

from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen

import psycopg
from rig import Cluster, daybook, run, wait_for
from work_names import names_in, query_in

MANUAL = Path(__file__).parents[4] / "docs/bulk-work.md"
# A key's length takes a second byte from a name of 124 bytes on.
NAMES = ["the doses of Ana Ruíz", *("Ana".ljust(size, "x") for size in (123, 124, 256))]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:

        def status(*flags: str) -> str:
            return daybook("status", "--config", c.config, *flags).stdout

        db.execute("""CREATE TABLE dose (id serial, n int, days int);
            INSERT INTO dose (n, days) SELECT 0, (g <> 2000)::int FROM generate_series(1, 3000) g""")
        for name in NAMES:
            with suppress(psycopg.errors.StatementCompletionUnknown):
                db.execute(f"CALL daybook.in_parts('{name}', $$UPDATE dose SET n = 1 / days$$)")
        db.execute("ALTER TABLE dose ADD PRIMARY KEY (id)")
        wait_for("a note on the work", lambda: "hidden keys" in status())

        health = urlopen(f"http://127.0.0.1:{c.ports['proj1']}/health").read().decode()
        said = status()
        pages = {"/health": health, "status": said, "status --json": status("--json")}
        if wrong := [f"{where} shows a name" for where, page in pages.items() if "Ana" in page]:
            return wrong
        got = names_in(said, db)
        assert db.execute(said[said.index("SELECT") :].partition(";")[0]).rowcount == 1
        wrong += [f"the query gave {got}"] * (got != sorted(NAMES))
        is_in_manual = query_in(said) in MANUAL.read_text()
        return wrong + ["the manual has another query"] * (not is_in_manual)


run(check)
