"""`import` loads a file's rows a second time, and exits with 0, if they were sorted otherwise.

Steps: import six rows into a table with no key. Reverse the file's rows, and import it again.
Expected: six rows, or an error. Got: twelve. CONTROL=1 leaves the order alone.
"""

import os

from rig import Cluster, daybook, run

ROWS = [f"{n},drug {n}" for n in range(6)]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int, drug text)")
        file = c.scratch / "rx.csv"
        for rows in ROWS, ROWS if os.environ.get("CONTROL") == "1" else ROWS[::-1]:
            file.write_text("\n".join(["id,drug", *rows, ""]))
            daybook("import", "--url", c.url, "--table", "rx", file)
        [(count,)] = db.execute("SELECT count(*) FROM rx")
        if count == 0:
            raise RuntimeError("nothing was imported")
        return [] if count == len(ROWS) else [f"{len(ROWS)} rows became {count}"]


run(check)
