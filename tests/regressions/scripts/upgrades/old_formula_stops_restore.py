"""PostgreSQL refuses the dump of a formula that 0.5.0 stored with a cast of an array of enums (P170).

Steps: that release stores the formula. Upgrade, dump, and restore.
Expected: a restore. Got: "generation expression is not immutable". CONTROL=1 leaves out the cast.
"""

import os

from dumping import command
from rig import Cluster, run
from servers import postgres
from stored import Stored

CAST = "" if os.environ.get("CONTROL") == "1" else "::text[]"


def make(c: Cluster) -> None:
    c.connect().execute(f"""CREATE TYPE flag AS ENUM ('cold');
        CREATE TABLE rx (flags flag[], is_cold bool GENERATED ALWAYS AS ('cold' = ANY (flags{CAST})) STORED)""")


def check() -> list[str]:
    with Stored("0.5.0", make) as c, postgres() as target:
        file = str(c.scratch / "dump")
        command("pg_dump", "-Fc", "-f", file, c.url).check_returncode()
        done = command("pg_restore", "--exit-on-error", "-d", target, file)
        return [f"expected a restore, got {it}" for it in done.stderr.splitlines()[:1]]


run(check)
