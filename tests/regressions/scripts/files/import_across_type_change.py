"""`import` saves garbage, and exits with 0, if a column's type changes while it runs.

Steps: load a file in parts. Between two parts, (a) `ALTER COLUMN doc TYPE TEXT` on a JSONB column, or (b) replace a BIGINT
column by a DOUBLE PRECISION one of the same name, in one transaction: add, copy, drop, rename.
Expected: every row has the file's value, or the command stops (files.md: "checks every value against its column").
Got: (a) later rows begin with the byte 0x01. (b) a dose of 500 is saved as 2.47e-321.

CONTROL=1 changes the type before the import starts.
"""

import os
import signal
import subprocess
import time

import rig
from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 2000
CASES = [
    ("note", "JSONB", "[500]", "ALTER TABLE note ALTER COLUMN v TYPE TEXT"),
    (
        "dose",
        "BIGINT",
        "500",
        "ALTER TABLE dose ADD COLUMN w DOUBLE PRECISION; UPDATE dose SET w = v; "
        "ALTER TABLE dose DROP COLUMN v; ALTER TABLE dose RENAME COLUMN w TO v",
    ),
]


def case(c: Cluster, table: str, first_type: str, value: str, change: str) -> list[str]:
    file = c.scratch / f"{table}.csv"
    file.write_text("id,v\n" + "".join(f"{id},{value}\n" for id in range(ROWS)))
    with c.connect() as db:
        db.execute(f"CREATE TABLE {table} (id INT PRIMARY KEY, v {first_type})")
        if CONTROL:
            db.execute(change)
        command = [
            rig.DAYBOOK,
            "import",
            "--config",
            str(c.config),
            "--table",
            table,
            "--part-rows",
            "4",
            str(file),
        ]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as loader:
            wait_for("a part", lambda: db.execute(f"SELECT 1 FROM {table} LIMIT 1").fetchone())
            # The pause only makes sure that parts are left. A large file needs none.
            loader.send_signal(signal.SIGSTOP)
            try:
                time.sleep(0.2)
                if not CONTROL:
                    db.execute(change)
            finally:
                loader.send_signal(signal.SIGCONT)
            said = loader.communicate(timeout=120)[0].strip()
        if CONTROL and loader.returncode:
            raise RuntimeError(said)
        odd = db.execute(
            f"SELECT v::text, count(*) FROM {table} WHERE v::text <> %s GROUP BY 1", [value]
        ).fetchall()
    return [
        f"{table}: the file has {value}, and {n} rows have {v!r}; exit {loader.returncode}: {said}"
        for v, n in odd
    ]


def check() -> list[str]:
    with Cluster() as c:
        return [line for arguments in CASES for line in case(c, *arguments)]


run(check)
