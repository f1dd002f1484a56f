"""Two policies that read an instant from text, made in two time zones, leave no zone in which pg_dump works.

Expected: a dump in some zone, as 0.6.0 gives in any. Got: 0A000 in each, with a hint to use the other.
`UTC` and `Etc/UTC` count as two. CONTROL=1 makes both in `UTC`.
"""

import os
import subprocess

from rig import Cluster, run

ZONES = ["UTC", "UTC" if os.environ.get("CONTROL") == "1" else "Etc/UTC"]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        for number, zone in enumerate(ZONES):
            db.execute(f"""SET TimeZone = '{zone}'; CREATE TABLE t{number} (seen timestamptz);
                CREATE POLICY p ON t{number} USING (seen > current_setting('app.since')::timestamptz)""")
        dumps = [
            subprocess.run(
                ["pg_dump", "-d", c.conninfo()],
                env={**os.environ, "PGTZ": zone},
                capture_output=True,
                text=True,
                check=False,
            )
            for zone in ZONES
        ]
        return [it.stderr[:250] for it in dumps] * all(it.returncode for it in dumps)


run(check)
