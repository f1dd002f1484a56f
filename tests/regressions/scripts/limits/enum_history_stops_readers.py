"""readers() of any record runs out of memory, once an unrelated enum has had many labels added.

P88: readers() lists every read that may have shown the record. P215: work within the stated limits is not refused for
its size, and an enum may have 10,000 labels. P61: no statement can exhaust a projection.

With 128 MiB for statements, an enum of 9,000 drugs gains 400 more, one at a time. No table uses it. Another table's
only row is read after each. Then ask who has read that row.
Expected: those reads.
Got: 54000, after the process has grown by far more than its statements may hold.

CONTROL=1 adds the labels in one transaction.
"""

import os
import re
from pathlib import Path

import psycopg
from rig import Cluster, run

FIRST, LATER = 9000, 400
ADDITIONS = [f"ALTER TYPE drug ADD VALUE 'drug {FIRST + n}';" for n in range(LATER)]


def prepare(c: Cluster) -> None:
    c.config.write_text(
        re.sub(r"query_memory_mib = \d+", "query_memory_mib = 128", c.config.read_text())
    )


def peak_mib(c: Cluster) -> int:
    status = Path(f"/proc/{c.processes['proj1'].pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def check() -> list[str]:
    with Cluster(before_start=prepare) as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, n INT); INSERT INTO rx VALUES (1, 0)")
        db.execute(
            "CREATE TYPE drug AS ENUM (" + ", ".join(f"'drug {n}'" for n in range(FIRST)) + ")"
        )
        for sql in ["".join(ADDITIONS)] if os.environ.get("CONTROL") == "1" else ADDITIONS:
            db.execute(sql)
            db.execute("SELECT * FROM rx WHERE id = 1")
        before = peak_mib(c)
        try:
            assert db.execute("SELECT role FROM daybook.readers('rx', '1')").fetchall()
        except psycopg.errors.ProgramLimitExceeded as error:
            return [
                f"readers(): {error.diag.message_primary}. The peak rose from {before} to {peak_mib(c)} MiB"
            ]
    return []


run(check)
