"""A role that may insert into a file's columns, and no others, can import that file.

CONTROL=1 grants the whole table.
"""

import os
import re

from rig import Cluster, daybook, run

CONTROL = bool(os.environ.get("CONTROL"))
SETUP = f"""
    CREATE ROLE ann LOGIN PASSWORD 'pw';
    CREATE TABLE rx (shop text DEFAULT current_user, "Drug name" text);
    GRANT INSERT {"" if CONTROL else '("Drug name")'} ON rx TO ann;
    ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON rx USING (shop = current_user)"""
UNGRANTED = [] if CONTROL else [("shop,Drug name\nann,aspirin\n", 1)]
FILES = UNGRANTED + [("Drug name\nwarfarin\n", 0)] * 2


def check() -> list[str]:
    wrong = []
    with Cluster() as cluster, cluster.connect() as admin:
        admin.execute(SETUP.encode())
        file, url = cluster.scratch / "rx.csv", re.sub("//[^@]*@", "//ann:pw@", cluster.url)
        for text, status in FILES:
            file.write_text(text)
            done = daybook("import", file, "--url", url, "--table", "rx")
            if done.returncode != status:
                wrong.append(f"{text!r}: expected {status}, got {done.returncode}: {done.stderr}")
        if (rows := admin.execute("SELECT * FROM rx").fetchall()) != [("ann", "warfarin")]:
            wrong.append(f"expected the granted file's row, once, and got {rows}")
    return wrong


run(check)
