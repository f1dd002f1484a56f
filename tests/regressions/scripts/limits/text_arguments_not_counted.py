"""A transaction keeps what its text arguments were read as, and no limit counts it.

Steps: in one transaction, send 60 updates, each with an int[] of 500,000 items as untyped text (1 MB).
Expected, and so in 0.3.0: 54000 at about the 28th, since a transaction's statements may take 320 MiB.
Got: no refusal, and the projection grows by 14 MiB a statement: 2.5 GB after 178.
With CONTROL=1 the client declares the type.
"""

import os
from pathlib import Path

import psycopg
from rig import Cluster, run

ITEMS = 500_000
ARGUMENT = (
    [100_000] * ITEMS if os.environ.get("CONTROL") == "1" else "{" + ",".join("2" * ITEMS) + "}"
)


def mebibytes(c: Cluster) -> int:
    return int(Path(f"/proc/{c.processes['proj1'].pid}/statm").read_text().split()[1]) >> 8


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
        db.execute("BEGIN")
        before = mebibytes(c)
        try:
            for _ in range(60):
                db.execute("UPDATE t SET n = cardinality(%s::int[]) WHERE id = 1", [ARGUMENT])
        except psycopg.errors.ProgramLimitExceeded:
            return []
        grown = mebibytes(c) - before
        return (
            [f"one transaction holds {grown} MiB with no refusal; the limit is 320"]
            if grown > 600
            else []
        )


run(check)
