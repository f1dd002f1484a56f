"""`verify --log COPY` compares nothing, and says ok, if the copy has no `vote` file.

Steps: check one cluster's log against the segments of quite another, kept without their `vote`.
Expected (P91), as in 0.3.0: it fails, since the logs differ, or since the copy cannot be used.
Got: "ok", and exit 0. CONTROL=1 keeps the vote.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as a, Cluster() as b:
        for c in a, b:
            c.connect().execute("CREATE TABLE t (note text)")
            c.stop("proj1", "log1")
        if not CONTROL:
            (b.dir / "log1/vote").unlink()
        done = daybook("verify", "--data", a.dir / "log1", "--log", b.dir / "log1")
        print(done.stdout, done.stderr)
        return (
            []
            if done.returncode
            else ["verify exits with 0 for two logs that differ from position 1"]
        )


run(check)
