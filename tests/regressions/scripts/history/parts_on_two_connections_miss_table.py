"""A backlog in parts skips a table's changes, if the part between a REVOKE and a GRANT comes on a new connection.

Steps: take three parts of the feed, each on a connection of its own. The role lacks one table during the second.
Expected: a refusal, and that table's row after the grant. Got: neither. CONTROL=1 revokes nothing, and grants the table before it has rows.
"""

import itertools
import os

from feed import take_part
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE follower LOGIN PASSWORD 'pw'")
        db.execute("CREATE TABLE fill (id int PRIMARY KEY)")
        ends = [int(db.info.parameter_status("daybook.position"))]
        for n in (1, 2, 3):
            if n == (1 if CONTROL else 2):
                db.execute("GRANT SELECT ON fill TO follower")
            db.execute(f"INSERT INTO fill VALUES ({n})")
            ends.append(int(db.info.parameter_status("daybook.position")))
        got = []
        for number, (start, end) in enumerate(itertools.pairwise(ends)):
            if number == 1 and not CONTROL:
                db.execute("REVOKE SELECT ON fill FROM follower")
            if number == 2:
                db.execute("GRANT SELECT ON fill TO follower")
            part = f"SELECT new->>'id' FROM daybook.changes({start}) WHERE position <= {end}"
            with c.connect(user="follower", password="pw") as follower:
                got += take_part(db, follower, part)
        return [f"the parts gave {got}"] * (got != [("1",), ("2",), ("3",)])


run(check)
