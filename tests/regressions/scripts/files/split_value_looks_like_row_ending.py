"""Every row has a bare comma in a value, and an empty last column. Those are also the bytes of rows that end with a separator.

Expected: a refusal that loads nothing, and names the option for rows that do end so. CONTROL=1 quotes the value, and expects it.
"""

import os

from loading import load
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
TAKE = "DELETE FROM t RETURNING a, b"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for n, value in enumerate(["12,50", "Lee,Ann"] * 2):
            db.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (rx int, a text, b text)")
            header, flags = ("rx,a,b\n", []) if n < 2 else ("", ["--columns", "rx,a,b"])
            field = f'"{value}"' if CONTROL else value
            text = f"{header}1,{field},\n2,{field},\n"
            done, found = load(c, text, "--table", "t", *flags), db.execute(TAKE).fetchall()
            if (done.returncode, found) != ((0, [(value, None)] * 2) if CONTROL else (1, [])):
                wrong.append(f"{text!r}: {found} after {done.stderr!r}")
            elif not CONTROL:
                assert "--trailing-separators 1" in done.stderr, done.stderr
                load(c, text, "--table", "t", *flags, "--trailing-separators", "1")
                assert db.execute(TAKE).fetchall() == [tuple(value.split(","))] * 2
    return wrong


run(check)
