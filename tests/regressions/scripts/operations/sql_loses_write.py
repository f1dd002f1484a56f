"""`daybook sql` still exits with 0 for a write that it never commits, if the last BEGIN is READ ONLY.

Steps: send a write, then `BEGIN READ ONLY` and a query that checks it, with no COMMIT.
Expected: a refusal, or a saved row. Got: exit 0, a count that includes the row, and no row.

CONTROL=1 ends each script with COMMIT.
"""

import os

from rig import Cluster, daybook, run

END = "; COMMIT" if os.environ.get("CONTROL") == "1" else ""
SCRIPTS = [
    "INSERT INTO rx VALUES ({}); BEGIN READ ONLY; SELECT count(*) FROM rx",
    "BEGIN; INSERT INTO rx VALUES ({}); BEGIN READ ONLY; SELECT count(*) FROM rx",
    "BEGIN READ ONLY; SET transaction_read_only = off; INSERT INTO rx VALUES ({})",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id INT)")
        for key, script in enumerate(SCRIPTS):
            done = daybook("sql", "--config", c.config, script.format(key) + END)
            if (
                done.returncode == 0
                and not db.execute(f"SELECT 1 FROM rx WHERE id = {key}").fetchall()
            ):
                wrong.append(f"exit 0, and no row: {script.format(key)}")
    return wrong


run(check)
