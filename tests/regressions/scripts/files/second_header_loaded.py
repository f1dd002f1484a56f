"""`import` loads a second header as a row, if it starts with a byte order mark.

Steps: join two of Excel's "CSV UTF-8" files with `cat`, and import the result into a table of text columns.
Expected: "the header again: Refused" (files.md). Got: exit 0, and a row that holds the columns' names.

CONTROL=1 joins files with no byte order mark.
"""

import os

from rig import Cluster, daybook, run

MARK = "" if os.environ.get("CONTROL") == "1" else "\ufeff"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (rx_id TEXT PRIMARY KEY, drug TEXT)")
        file = c.scratch / "all.csv"
        months = ["88-4410,warfarin", "88-4411,insulin"]
        file.write_bytes("".join(f"{MARK}rx_id,drug\r\n{row}\r\n" for row in months).encode())
        done = daybook("import", "--config", c.config, "--table", "rx", file)
        rows = db.execute("SELECT * FROM rx WHERE drug = 'drug'").fetchall()
        return [f"exit {done.returncode}, and the table has {rows}"] if rows else []


run(check)
