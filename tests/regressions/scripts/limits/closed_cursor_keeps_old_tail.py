"""Transactions open a cursor, write after another's migration, close the cursor and idle.

They have no cursor, so they must keep no old tail. CONTROL=1 leaves the migration out.
"""

import os
import re
import time
from pathlib import Path

from rig import Cluster, run


def small(c: Cluster) -> None:
    text = re.sub(r"(?ms)^\[settings\].*?(?=^\[|\Z)", "", c.config.read_text())
    c.config.write_text(text + "\n[settings]\nstore_memory_mib = 64\nquery_memory_mib = 64\n")


def check() -> list[str]:
    with Cluster(before_start=small) as c:
        admin, kept = c.connect(), []
        admin.execute("SET daybook.wait_limit = '1min'")
        admin.execute(
            "CREATE TABLE big (k INT PRIMARY KEY, v TEXT); CREATE TABLE t (k INT PRIMARY KEY)"
        )
        for number in range(45):
            for part in range(number * 4, number * 4 + 4):
                rows = f"SELECT {part} * 1000 + n, repeat('x', 20000) || n FROM generate_series(0, 199) n"
                admin.execute(f"INSERT INTO big {rows}")
            kept.append(session := c.connect())
            session.execute("BEGIN")
            session.execute("DECLARE c CURSOR FOR SELECT n FROM generate_series(1, 1000000) n")
            if not os.environ.get("CONTROL"):
                admin.execute(f"CREATE TABLE x{number} (k INT)")
            session.execute(f"INSERT INTO t VALUES ({number})")
            session.execute("CLOSE c")
        time.sleep(5)
        status = Path(f"/proc/{c.processes['proj1'].pid}/status").read_text()
        mib = int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) >> 10
        print(mib, "MiB")
        return [f"the projection holds {mib} MiB, with settings of 128"] if mib > 700 else []


run(check)
