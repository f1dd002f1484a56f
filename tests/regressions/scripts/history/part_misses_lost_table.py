"""A backlog in parts silently skips a table's changes if one part falls between a REVOKE and a GRANT.

CONTROL=1 leaves out the REVOKE, and grants the table before it has rows.
"""

import itertools
import os

import psycopg
from feed import take_part
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE ROLE follower LOGIN PASSWORD 'pw'; CREATE TABLE rx (id int PRIMARY KEY); GRANT SELECT ON rx TO follower"
        )
        ends = [position(db)]
        db.execute("CREATE TABLE fill (id int PRIMARY KEY)")
        for n in (1, 2, 3):
            if n == (1 if CONTROL else 2):
                db.execute("GRANT SELECT ON fill TO follower")
            db.execute(f"INSERT INTO rx VALUES ({n}); INSERT INTO fill VALUES ({n})")
            ends.append(position(db))
        follower, got = c.connect(user="follower", password="pw"), []
        for number, (start, end) in enumerate(itertools.pairwise(ends)):
            if number == 1 and not CONTROL:
                db.execute("REVOKE SELECT ON fill FROM follower")
            if number == 2:
                db.execute("GRANT SELECT ON fill TO follower")
            part = f"SELECT table_name, new->>'id' FROM daybook.changes({start}) WHERE position <= {end}"
            got += take_part(db, follower, part)
        expected = [(table, n) for n in "123" for table in ("rx", "fill")]
        return [f"the parts gave {got}"] * (got != expected)


run(check)
