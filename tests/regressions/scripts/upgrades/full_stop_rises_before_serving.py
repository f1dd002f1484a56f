"""After a full stop, a log below version 7 serves a client before it has risen, or waits for every member to do so.

Steps: a cluster of each release stops. Two of its three log replicas and one of its two projections start on this build.
Expected: the first client finds version 7, and the old version at an old position. Version 8 waits for the other members.
"""

import psycopg
from rig import Cluster, run, wait_for
from stored import Stored
from tries import differs

VERSIONS = {"0.3.0": 3, "0.4.0": 5, "0.5.0": 6}
ROWS = "SELECT daybook.cluster_version(), id FROM rx"


def make(c: Cluster) -> int:
    db = c.connect()
    db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
    [(position,)] = db.execute("INSERT INTO rx VALUES (1) RETURNING _position")
    return position


def admitted(c: Cluster) -> psycopg.Connection | None:
    try:
        return c.connect()
    except psycopg.OperationalError:
        return None


def check(release: str) -> list[str]:
    with Stored(release, make, logs=3, projections=2, starts=False) as c:
        # After a reboot, the replicas confirm each other only once all have started.
        c.start(*c.logs)
        wait_for("the replicas", lambda: all(c.status()[it].get("confirmed") for it in c.logs))
        c.stop("log3")
        c.start("proj1")
        db = wait_for("a client", lambda: admitted(c))
        wrong = differs(f"{release}, at first", db.execute(ROWS).fetchall(), [(7, 1)])
        then = db.execute(f"{ROWS} AS OF POSITION {c.made}").fetchall()
        wrong += differs(f"{release}, in the past", then, [(VERSIONS[release], 1)])
        c.start("log3", "proj2")
        c.settle_upgraded()
        last = c.connect("proj2").execute(ROWS).fetchall()
        return wrong + differs(f"{release}, in the end", last, [(8, 1)])


run(lambda: [line for release in VERSIONS for line in check(release)])
