"""What a transaction reads from daybook.changes() is not checked at its commit.

Steps: (1) Two transactions each see that daybook.changes(p, 'rx') is empty, and each then inserts into rx. (2) A follower
copies the feed with INSERT ... SELECT FROM daybook.changes(p), and goes on from the daybook.position that it is told,
while another client writes.
Expected: (1) one gets 40001, as with history('rx'); (2) every change is copied. A refusal of the feed in a write will do.
Got: (1) both commit, which no serial order allows; (2) changes are skipped for ever, with no error.
"""

import threading
import time

import psycopg
from rig import Cluster, run


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position") or 0)


def skew(one: psycopg.Connection, two: psycopg.Connection) -> list[str]:
    one.execute("CREATE TABLE rx (id int PRIMARY KEY)")
    start = position(one)
    try:
        for db in one, two:
            db.execute("BEGIN")
            assert db.execute(
                "SELECT count(*) FROM daybook.changes(%s, 'rx')", [start]
            ).fetchone() == (0,)
        for number, db in enumerate([one, two]):
            db.execute("INSERT INTO rx VALUES (%s)", [number])
            db.execute("COMMIT")
    except psycopg.Error:
        for db in one, two:
            db.execute("ROLLBACK")
        return []
    return ["two transactions each saw no change to rx, each changed it, and both committed"]


def follower(one: psycopg.Connection, two: psycopg.Connection) -> list[str]:
    one.execute("CREATE TABLE source (id int PRIMARY KEY); CREATE TABLE copied (position bigint)")
    after, until = position(one), time.monotonic() + 2

    def write() -> None:
        for number in range(100_000):
            if time.monotonic() > until:
                return
            two.execute("INSERT INTO source VALUES (%s)", [number])

    writer = threading.Thread(target=write)
    writer.start()
    is_last = False
    while not is_last:
        is_last = not writer.is_alive()
        try:
            one.execute(
                "INSERT INTO copied SELECT position FROM daybook.changes(%s, 'source')", [after]
            )
            after = position(one)
        except psycopg.Error as error:
            if error.sqlstate not in ("40001", "YD003"):
                writer.join()
                return []
    counts = one.execute(
        "SELECT (SELECT count(*) FROM source), (SELECT count(*) FROM copied)"
    ).fetchone()
    assert counts
    return (
        [f"the follower copied {counts[1]} of {counts[0]} changes"]
        if counts[0] != counts[1]
        else []
    )


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect() as one, c.connect("proj2") as two:
        return skew(one, two) + follower(one, two)


run(check)
