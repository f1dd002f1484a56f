"""Settling a possible read, as the manual says to, clears someone who saw the record.

Steps: in one transaction, a reader puts a key in a scratch table and joins that to the prescriptions. An officer runs her
statement at the position that daybook.readers() gives.
Expected: she is listed, and her read is certain, or has no position, or shows the record when it is run again.
Got: no rows, since her own write is not at that position.
CONTROL=1 commits the key before the read.
"""

import os

from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
READS = "SELECT certainty, position, statement FROM daybook.readers('rx', 'vip') WHERE role = 'ana'"


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute(
            "CREATE TABLE rx (rx_id TEXT PRIMARY KEY, fills INT); INSERT INTO rx VALUES ('vip', 7)"
        )
        db.execute("CREATE TABLE basket (k TEXT); CREATE ROLE ana LOGIN PASSWORD 'pw'")
        db.execute("GRANT ALL ON basket TO ana; GRANT SELECT ON rx TO ana")
        with c.connect(user="ana", password="pw") as ana:
            ana.autocommit = CONTROL
            ana.execute("INSERT INTO basket VALUES ('vip')")
            seen = ana.execute("SELECT rx.* FROM rx JOIN basket ON k = rx_id").fetchall()
        assert seen == [("vip", 7)], seen
        [(certainty, at, statement)] = wait_for(
            "her read to be listed", lambda: db.execute(READS).fetchall()
        )
        if certainty == "certain" or at is None:
            assert not CONTROL, "an ordinary read cannot be settled"
            return []
        db.execute(f"SET daybook.as_of_position = {at}")
        got = db.execute(statement).fetchall()
        return [] if got == seen else [f"expected {seen} or no position, got {got} at {at}"]


run(check)
