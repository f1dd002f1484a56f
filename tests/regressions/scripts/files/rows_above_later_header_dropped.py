"""files.md: data above the header is refused. P136: an ambiguous header loads nothing.

Each file has two rows of data, and then a header and three more:
  joined: January's file and then February's, which has gained two columns
  gap: the same columns throughout, and an empty line before the header
Expected: five rows, or a refusal.
Got: exit 0 and three rows. The others pass for a title, with a note that counts nothing.
CONTROL=1 has February gain no column, and has no empty line. Both are refused.
"""

import os

from loading import load
from rig import Cluster, run

HEADER, ROWS = "id,name,city,age\n", "1,ana,Leeds,31\n2,bo,York,45\n"
LATER = HEADER + "3,cy,Hull,52\n4,di,Bath,28\n5,ed,Ely,60\n"
CASES = {"joined": "id,name\n1,ana\n2,bo\n", "gap": ROWS + "\n"}
if os.environ.get("CONTROL") == "1":
    CASES = {"joined": HEADER + ROWS, "gap": ROWS}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for table, earlier in CASES.items():
            db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, name text, city text, age int)")
            done = load(c, earlier + LATER, "--table", table)
            keys = [key for (key,) in db.execute(f"SELECT id FROM {table}")]
            if keys != ([] if done.returncode else [1, 2, 3, 4, 5]):
                wrong.append(
                    f"{table}: expected five rows or a refusal, got {keys} and {done.stderr!r}"
                )
    return wrong


run(check)
