"""P205: a bad label is found before anything is written, in an array or a domain too, by a role that may only insert.

Expected: `--dry-run` passes `done`, and refuses `Done`. Got: it passed both. CONTROL=1 tries only `done`.
"""

import os
import re

from loading import load
from rig import Cluster, run

COLUMNS = {"plain": "%s", "list": "{%s}", "named": "%s"}
LABELS = ["done"] if os.environ.get("CONTROL") == "1" else ["done", "Done"]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TYPE state AS ENUM ('open', 'done'); CREATE DOMAIN stage AS state;
            CREATE TABLE rx (plain state, list state[], named stage);
            CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT INSERT ON rx TO app""")
        url = re.sub("//[^@]*@", "//app:pw@", c.url)
        for column, form in COLUMNS.items():
            for label in LABELS:
                done = load(c, f"{column}\n{form % label}\n", "--table", "rx", "--dry-run", url=url)
                if (done.returncode == 0) != (label == "done"):
                    wrong.append(f"{column}, {label}: exit {done.returncode}, {done.stderr!r}")
    return wrong


run(check)
