"""A client holds an advisory lock on one connection and migrates on another, as Active Record does.

Steps: stop their projection cleanly, which ends the idle holder. A rival takes the lock and commits.
Expected: the first client's COMMIT fails. Got: both migrations committed.
"""

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster(projections=2) as c:
        rival = c.connect("proj2")
        rival.execute("CREATE TABLE applied (who TEXT)")
        holder, writer = c.connect(), c.connect()
        holder.execute("SELECT pg_advisory_lock(1)")
        writer.execute("BEGIN; INSERT INTO applied VALUES ('first')")
        c.processes["proj1"].terminate()
        rival.execute("SELECT pg_advisory_lock(1)")
        rival.execute("INSERT INTO applied VALUES ('rival')")
        try:
            writer.execute("COMMIT")
        except psycopg.OperationalError as error:
            print(error)
        applied = rival.execute("SELECT who FROM applied ORDER BY who").fetchall()
        return [f"expected only the rival's row, got {applied}"] * (applied != [("rival",)])


run(check)
