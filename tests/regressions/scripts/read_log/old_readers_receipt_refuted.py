"""A true receipt that 0.5.0 gave for `readers()` or `daybook.reads` fails its replay (P133).

Steps: on that release, an insert into a table named receipt gets 23505, and `CREATE TABEL` is refused. Take receipts
of "nobody read rx 7" and of the refusals. Replay them with the new build. Expected: the second passes, and the first is
unproven, since its question is now refused. Got: both are refuted.
CONTROL=1 has other refusals.
"""

import contextlib
import os

import psycopg
from rig import Cluster, daybook, run
from stored import Stored

SLIPS = ["INSERT INTO receipt (id) VALUES (1), (1)", "CREATE TABEL t (id int)"]
OTHERS = ["INSERT INTO receipt VALUES (1), (1)", "CRATE TABLE t (id int)"]
QUERIES = [
    "SELECT role FROM daybook.readers('rx', '7')",
    "SELECT statement FROM daybook.reads WHERE kind = 'refusal'",
]


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY); CREATE TABLE receipt (id int PRIMARY KEY)"
        )
        for sql in OTHERS if os.environ.get("CONTROL") == "1" else SLIPS:
            with contextlib.suppress(psycopg.DatabaseError):
                db.execute(sql)
        (keys := c.scratch / "keys").write_text(
            daybook("receipt", "keys", "--config", c.config).stdout
        )
        for n, sql in enumerate(QUERIES):
            daybook(
                "receipt", "--config", c.config, "--out", c.scratch / str(n), sql
            ).check_returncode()
    return keys


def check() -> list[str]:
    wrong = []
    with Stored("0.5.0", make, logs=3, projections=3, starts=False) as c:
        keys = c.made
        for n, sql in enumerate(QUERIES):
            done = daybook(
                "receipt", "verify", c.scratch / str(n), "--keys", keys, "--log", c.dir / "log1"
            )
            is_unproven = done.returncode != 0 and "it is unproven" in done.stderr
            is_right = is_unproven if "readers" in sql else done.returncode == 0
            wrong += [f"{sql}: {done.stderr.strip()}"] * (not is_right)
    return wrong


run(check)
