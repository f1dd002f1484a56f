"""P205: a dump may change its role in any order, and still stops and goes on like any other.

Each of three tables is made and filled by another role, none of which may use the others' tables.
A bad last row stops the load, and is corrected.
Expected: each table has its owner and its rows once, however often the dump is run.
CONTROL=1 makes them all as the administrator.
"""

import itertools
import os

from loading import copy, dump, load
from rig import Cluster, run

ORDERS = list(itertools.permutations(["north", "south", ""]))
if os.environ.get("CONTROL") == "1":
    ORDERS = [("", "", "")]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE north; CREATE ROLE south")
        db.execute("GRANT CREATE ON SCHEMA public TO north, south")
        for number, roles in enumerate(ORDERS):
            tables = {f"t{number}_{place}": role for place, role in enumerate(roles)}
            reset = "RESET SESSION AUTHORIZATION;\n" if number % 2 else "RESET ROLE;\n"
            made = filled = ""
            for table, role in tables.items():
                take = f"SET ROLE {role};\n" if role else reset
                made += f"{take}CREATE TABLE public.{table} (\n    n integer\n);\n"
                filled += take + copy(f"{table} (n)", ["1", "BAD" if table[-1] == "2" else "2"])
            text = dump(made + filled)
            runs = [load(c, text.replace("BAD", it), "--part-rows", 1) for it in "x22"]
            if [it.returncode for it in runs] != [1, 0, 0]:
                wrong.append(f"{roles}: {[it.stderr for it in runs]}")
                continue
            for table, role in tables.items():
                query = f"SELECT tableowner, n FROM pg_tables, {table} WHERE tablename = '{table}'"
                found = sorted(db.execute(query))
                if found != [(role or db.info.user, n) for n in (1, 2)]:
                    wrong.append(f"{roles}: {table} has {found}")
    return wrong


run(check)
