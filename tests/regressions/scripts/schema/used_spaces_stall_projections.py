"""Once there is a horizon, every projection stalls each second, for a time that grows with all DDL ever run.

Each table, index, large TRUNCATE and restarted counter takes a space, and none is used twice. Every second,
each projection lists all the spaces ever issued, on the thread that talks to the log.
Steps: a role with only CREATE makes one table and restarts its counters until 3 million spaces are used.
The horizon is then moved for the first time. Another client updates one row of another table, through
another projection, for 15 s.
Expected: those updates stay as quick as they were before the horizon moved, or the role is refused.
Got: they stall for about half of the time, for over a second at once. One run ended in `40003`.
"""

import contextlib
import time
from typing import Any

import psycopg
from rig import Cluster, run


def stalls(db: psycopg.Connection[Any], seconds: float) -> tuple[float, float]:
    """The share of the time that went to updates of over 0.2 s, and the longest of them."""
    times, began = [], time.monotonic()
    while (sent := time.monotonic()) < began + seconds:
        with contextlib.suppress(psycopg.Error):
            db.execute("UPDATE rx SET fills = fills + 1 WHERE id = 1")
        times.append(time.monotonic() - sent)
        time.sleep(0.01)
    return sum(spent for spent in times if spent > 0.2) / (sent - began), max(times)


def check() -> list[str]:
    with Cluster(projections=2) as c:
        admin, bystander = c.connect(), c.connect("proj2")
        admin.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, fills INT); INSERT INTO rx VALUES (1, 0)"
        )
        admin.execute(
            "CREATE ROLE loader LOGIN PASSWORD 'a long password'; GRANT CREATE ON SCHEMA public TO loader"
        )
        loader = c.connect(user="loader", password="a long password")
        with contextlib.suppress(psycopg.errors.ProgramLimitExceeded):
            loader.execute(
                f"CREATE TABLE staging ({', '.join(f'c{n} SERIAL' for n in range(1000))})"
            )
            for _ in range(6):
                loader.execute("TRUNCATE staging RESTART IDENTITY;" * 500)
            loader.execute("DROP TABLE staging")
        bystander.execute("SELECT 1")
        before, _ = stalls(bystander, 3)
        admin.execute("CALL daybook.advance_horizon(2)")
        after, longest = stalls(bystander, 15)
        if after < before + 0.2:
            return []
        return [
            f"stalled {before:.0%} of the time before the horizon and {after:.0%} after, for up to {longest:.1f} s"
        ]


run(check)
