"""Every row of a file has a bare separator in a value, and an empty last column, so all are equally wide.

Expected: a refusal that loads nothing. CONTROL=1 quotes the values, and expects them.
"""

import os

from loading import load
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (rx int, quantity text, copay text)")
        for value in ("1,200", "Lee, Jr"):
            field = f'"{value}"' if CONTROL else value
            for header, rows, flags in [
                ("rx,quantity,copay\n", 2, []),
                ("", 1, ["--columns", "rx,quantity,copay"]),
            ]:
                text = header + "".join(f"{rx},{field},\n" for rx in range(rows))
                done = load(c, text, "--table", "t", *flags)
                found = db.execute("DELETE FROM t RETURNING quantity, copay").fetchall()
                wanted = (0, [(value, None)] * rows) if CONTROL else (1, [])
                if (done.returncode, found) != wanted:
                    wrong.append(f"{text!r}: {found} after {done.stderr!r}")
    return wrong


run(check)
