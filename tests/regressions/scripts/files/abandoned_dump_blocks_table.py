"""One abandoned dump of data alone makes every later dump for that table need `--again`, for ever.

Steps: a dump stops; the table is emptied; other dumps are imported.
Expected: each loads once with `--append` alone, since no row of the first is left.

CONTROL=1 leaves out the dump that stops.
"""

import os

from loading import appends_once, dump, load
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong: list[str] = []

    def rows(text: str) -> str:
        return dump(f"COPY public.t (n) FROM stdin;\n{text}\\.\n")

    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n INT)")
        if not CONTROL:
            assert load(c, rows("1\nx\n"), "--part-rows", "1").returncode == 1
        db.execute("TRUNCATE t")
        load(c, rows("1\n2\n"), "--again", "2").check_returncode()
        for month in (3, 4):
            wrong += appends_once(c, f"month-{month}", {"t": 1}, rows(f"{month}\n"))
    return wrong


run(check)
