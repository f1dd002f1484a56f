"""After --skip-lines of a malformed line, any later field that ends in a quote is taken for the end of that row.

Steps: skip line 3, which has a stray quote. Line 1004 has `pipe 12"`.
Expected: the other 1002 rows load, as in 0.3.0. Got: refused, with advice to skip all of lines 3 to 1004.

CONTROL=1 writes `12 in`.
"""

import os
import subprocess

import rig
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def load(c: Cluster, text: str, *flags: str) -> subprocess.CompletedProcess[str]:
    path = c.scratch / "file"
    path.write_text(text)
    return rig.daybook("import", "--config", c.config, *flags, path)


def check() -> list[str]:
    good = "".join(f"{n},nut\n" for n in range(3, 1003))
    last = "pipe 12 in" if CONTROL else 'pipe 12"'
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n INT, item TEXT)")
        said = load(
            c,
            f'n,item\n1,nail\n2,"Acme" bolt\n{good}1003,{last}\n',
            "--table",
            "t",
            "--skip-lines",
            "3",
        )
        count = db.execute("SELECT count(*) FROM t").fetchall()
    return [] if count == [(1002,)] else [f"{count} rows: {said.stderr.strip()}"]


run(check)
