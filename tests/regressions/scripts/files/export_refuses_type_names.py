"""`export` refuses a `regtype`, such as `pg_typeof(x)`, which earlier releases wrote rightly as its name.

CONTROL=1 casts it to TEXT.
"""

import os

from rig import Cluster, daybook, run

CAST = "::text" if os.environ.get("CONTROL") == "1" else ""


def check() -> list[str]:
    with Cluster() as c:
        done = daybook("export", "--config", c.config, f"SELECT pg_typeof(1){CAST} AS t")
        return (
            []
            if done.stdout.split() == ["t", "integer"]
            else [f"{done.stdout!r} {done.stderr.strip()}"]
        )


run(check)
