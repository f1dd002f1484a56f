"""Joined files still put a byte order mark into a row: if they have no header, or the second's differs in letter case.

Expected: a refusal, or the key `88-4411`. Got: exit 0, and a key that no query finds, or a row of names.

CONTROL=1 has no second mark in the first case, and the same header in the second.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
MARK = "\ufeff"
FILES = [
    (
        f"{MARK}88-4410,warfarin\n{'' if CONTROL else MARK}88-4411,insulin\n",
        ["--columns", "rx,drug"],
    ),
    (
        f"{MARK}rx,drug\n88-4412,heparin\n{MARK}{'rx,drug' if CONTROL else 'Rx,Drug'}\n88-4413,digoxin\n",
        [],
    ),
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fills (rx TEXT PRIMARY KEY, drug TEXT)")
        file = c.scratch / "all.csv"
        for text, options in FILES:
            file.write_bytes(text.encode())
            daybook("import", "--config", c.config, "--table", "fills", *options, file)
        return [f"saved {row!r}" for row in db.execute("SELECT * FROM fills") if MARK in row[0]]


run(check)
