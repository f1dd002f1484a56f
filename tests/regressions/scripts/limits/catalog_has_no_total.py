"""A role that may create tables can make a catalog that no projection can load.

Steps: the projections get 128 MiB for the store and 128 MiB for statements. The role makes 750 tables, each with
a default of 1 MiB, which is within every stated limit. Another projection is restarted, and someone logs in.
Expected: some CREATE is refused with 54000, or the login needs little memory.
Got: the first login loads all of it, on the network thread, outside every budget. The limits allow 10,000
tables of up to 64 MiB each. Past a machine's memory each projection would die at its first login, after every
restart, and DROP TABLE needs a login. It takes little disk, since it compresses.
"""

from pathlib import Path

import psycopg
from rig import Cluster, run


def set_limits(c: Cluster) -> None:
    lines = [line for line in c.config.read_text().splitlines() if "_memory_mib" not in line]
    lines.insert(lines.index("[settings]") + 1, "store_memory_mib = 128\nquery_memory_mib = 128")
    c.config.write_text("\n".join(lines))


def resident_mib(c: Cluster, name: str) -> int:
    lines = Path(f"/proc/{c.processes[name].pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmRSS"))


def check() -> list[str]:
    with Cluster(projections=2, before_start=set_limits) as c:
        c.connect().execute(
            "CREATE ROLE maker LOGIN PASSWORD 'maker'; GRANT CREATE ON SCHEMA public TO maker"
        )
        maker = c.connect(user="maker", password="maker")
        try:
            for n in range(750):
                maker.execute(f"CREATE TABLE t{n} (s text DEFAULT '{'x' * 1_040_000}')")
        except psycopg.errors.ProgramLimitExceeded:
            pass
        c.stop("proj2")
        c.start("proj2")
        c.settle()
        before = resident_mib(c, "proj2")
        c.connect("proj2")
        grown = resident_mib(c, "proj2") - before
        return [f"one login took {grown} MiB, with budgets of 256 in all"] if grown > 600 else []


run(check)
