"""A WITH HOLD cursor has NULL for the `_position` of its transaction's write, and reports the commit's position, where it is not NULL.

Expected: `none`, for each hidden column that the commit fills, wherever the query uses it. One of a table that was not written
leaves the commit's position. CONTROL=1 declares the cursor after the commit.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
BEGIN = "BEGIN; SET LOCAL daybook.reason = 'why'; SET LOCAL daybook.person = 'ann'"
STAMPED = [
    *(f"SELECT {it} FROM rx" for it in ["_position", "_time", "_actor", "_reason", "_person"]),
    "SELECT n FROM rx WHERE _position > 0",
    "SELECT count(r._time) FROM rx r",
    "SELECT * FROM stamps",
    "SELECT (SELECT max(_position) FROM rx) FROM drugs",
    "SELECT n, _actor FROM rx JOIN drugs USING (_actor)",
]
PLAIN = ["SELECT * FROM rx", "SELECT n, drugs._position FROM rx, drugs"]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, c.connect() as other:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 30)")
        db.execute("CREATE TABLE drugs (id int PRIMARY KEY); INSERT INTO drugs VALUES (1)")
        db.execute("CREATE VIEW stamps AS SELECT _position AS at FROM rx")
        for query in STAMPED + PLAIN:
            declare = f"DECLARE h CURSOR WITH HOLD FOR {query}"
            steps = ["COMMIT", declare] if CONTROL else [declare, "COMMIT"]
            for sql in [BEGIN, "UPDATE rx SET n = n + 1", *steps]:
                db.execute(sql)
            got = db.execute("FETCH ALL FROM h").fetchall()
            at = db.info.parameter_status("daybook.position")
            db.execute("CLOSE h")
            if at == "none":
                wrong += [f"{query}: no position"] * (CONTROL or query in PLAIN)
                continue
            other.execute(f"SET daybook.as_of_position = {at}")
            if got != (true := other.execute(query).fetchall()):
                wrong.append(f"{query}: {got} at position {at}, where the rows are {true}")
    return wrong


run(check)
