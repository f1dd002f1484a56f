"""Memory that is kept between statements has no total, so a projection grows until it is killed.

Steps, with default settings:
1. With 10,000 roles, make a table and insert a row into it, 1,000 times. Each cached plan of a write
   keeps a whole copy of the catalog's roles and grants, which the cache does not count.
2. Four sessions each prepare statements of 40 KB until they are refused. The limit is only for one session,
   and its "1024 MiB" is about 1,550.
Expected: the memory stays within the projection's budgets, by eviction or by 54000.
Got: 1 MiB more for each table, and 1.5 GiB for each session.
"""

from pathlib import Path

import psycopg
from rig import Cluster, run

MOST_MIB = 3584


def resident_mib(c: Cluster) -> int:
    lines = Path(f"/proc/{c.processes['proj1'].pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmRSS"))


def cached_plans() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        for batch in range(50):
            db.execute("".join(f"CREATE ROLE r{batch}_{n};" for n in range(200)))
        before = resident_mib(c)
        for n in range(1000):
            db.execute(f"CREATE TABLE t{n} (id int PRIMARY KEY)")
            db.execute(f"INSERT INTO t{n} VALUES (1)")
        grown = resident_mib(c) - before
        return (
            [f"1,000 tables of one row took {grown} MiB; the cache of plans has 128"]
            if grown > 512
            else []
        )


def prepared_statements() -> list[str]:
    with Cluster() as c:
        sessions, before = [c.connect() for _ in range(4)], resident_mib(c)
        for s, db in enumerate(sessions):
            try:
                for n in range(1000):
                    db.execute(f"PREPARE p{n} AS SELECT {s}, {n} WHERE 1 IN (1{',1' * 20_000})")
                    if resident_mib(c) > before + MOST_MIB:
                        return [
                            f"the prepared statements of {s + 1} sessions took more than {MOST_MIB} MiB"
                        ]
            except psycopg.errors.ProgramLimitExceeded:
                pass
    return []


run(lambda: cached_plans() + prepared_statements())
