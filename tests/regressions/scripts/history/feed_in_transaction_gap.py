"""Inside a transaction, a feed of all tables leaves out a table that was revoked since its snapshot, and is not refused.

The follower takes a backlog in parts, on one connection and with integer bounds, as the manual says. Its driver has
autocommit off, which is psycopg's default. CONTROL=1 turns autocommit on.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
FEED = "SELECT table_name, new ->> 'k' FROM daybook.changes(%s) WHERE position <= %s"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fill (k int PRIMARY KEY); CREATE TABLE rx (k int PRIMARY KEY)")
        db.execute("CREATE ROLE follower LOGIN PASSWORD 'pw'; GRANT SELECT ON fill, rx TO follower")
        start, ends = position(db), []
        for k in (1, 2, 3):
            db.execute(f"INSERT INTO fill VALUES ({k}); INSERT INTO rx VALUES ({k})")
            ends.append(position(db))
        with c.connect(user="follower", password="pw") as follower:
            follower.autocommit = CONTROL
            got = follower.execute(FEED, [start, ends[0]]).fetchall()
            db.execute("REVOKE SELECT ON rx FROM follower")
            try:
                got += follower.execute(FEED, ends[:2]).fetchall()
                after = ends[1]
            except psycopg.errors.InsufficientPrivilege:
                print("the second part was refused")
                follower.rollback()
                after = ends[0]
            db.execute("GRANT SELECT ON rx TO follower")
            got += follower.execute(FEED, [after, ends[2]]).fetchall()
            follower.commit()
            later = follower.execute(FEED, [ends[2], position(db)]).fetchall()
            whole = follower.execute(FEED, [start, position(db)]).fetchall()
        return (
            []
            if got + later == whole
            else [f"with no error, the follower got {got + later}; the feed has {whole}"]
        )


run(check)
