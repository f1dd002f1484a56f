"""`import` of 50 new rows must not scan a table of a million, or the role's `statement_timeout` ends it.

The timeout is set to a third of what a run takes with none, and to at least 100 ms.
CONTROL=1 puts the primary key in the file.
"""

import os
import time

from loading import appends_once, load
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id serial PRIMARY KEY, drug text)")
        db.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT, INSERT ON rx TO clerk")
        for _ in range(20):
            db.execute("INSERT INTO rx (drug) SELECT 'drug ' || n FROM generate_series(1, 50000) n")
        url = f"postgresql://clerk:pw@127.0.0.1:{c.ports['proj1']}/daybook"

        def text(rows: range) -> str:
            return "id,drug\n" + "".join(f"{-n},new {n}\n" for n in rows)

        flags = ["--table", "rx", *["--ignore", "id"] * (not CONTROL)]
        start = time.monotonic()
        load(c, text(range(1, 51)), *flags, "--append", "first", url=url).check_returncode()
        limit = max(100, int((time.monotonic() - start) * 333))
        db.execute(f"ALTER ROLE clerk SET statement_timeout = {limit}")
        return appends_once(c, "second", {"rx": 50}, text(range(51, 101)), *flags, url=url)


run(check)
