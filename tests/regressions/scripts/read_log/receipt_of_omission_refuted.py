"""A receipt that 0.5.0 gave for `readers()` fails its replay, if today's rules list a reader whom it left out (P133).

Needs DAYBOOK_FIFTH. Steps: on that release, a `daybook.receipt` fails with an error that can quote a row.
Take a receipt of "nobody read rx 7", and replay it with the new build.
Expected: it passes. Got: it is refuted. CONTROL=1 has the query fail by itself.
"""

import os
from contextlib import suppress

import psycopg
import rig
from rig import Cluster, daybook, run

NEW, QUERY = rig.DAYBOOK, "SELECT 1 / 0"
SLIP = (
    QUERY
    if os.environ.get("CONTROL") == "1"
    else f"SELECT daybook.receipt('{QUERY}', '{{}}', NULL)"
)


def check() -> list[str]:
    rig.DAYBOOK = os.environ["DAYBOOK_FIFTH"]
    with Cluster(logs=3, projections=3) as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
        with suppress(psycopg.DataError):
            db.execute(SLIP)
        keys, file = c.scratch / "keys", c.scratch / "receipt"
        keys.write_text(daybook("receipt", "keys", "--config", c.config).stdout)
        rig.wait_for(
            "its record",
            lambda: db.execute("SELECT 1 FROM daybook.reads WHERE sqlstate = '22012'").fetchall(),
        )
        sql = "SELECT role FROM daybook.readers('rx', '7')"
        daybook("receipt", "--config", c.config, "--out", file, sql).check_returncode()
        c.stop(*c.ports)
        rig.DAYBOOK = NEW
        done = daybook("receipt", "verify", file, "--keys", keys, "--log", c.dir / "log1")
        return [f"a true receipt failed: {done.stderr.strip()}"] * bool(done.returncode)


run(check)
